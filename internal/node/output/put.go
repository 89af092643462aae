//go:build linux

package output

import "os"

// Put finishes a log that was never attached, with text as its standard output.
func (c *Log) Put(text []byte) error {
	defer c.close()
	if err := c.logs.makeFolder(c.id); err != nil {
		return err
	}
	if err := os.WriteFile(segmentPath(c.stdout.dir, 0), text, 0o600); err != nil {
		return err
	}
	return c.logs.writeManifest(c.id)
}
