package benchtest

import "os"

// SnapshotDisks copies every member's folder, while all are stopped. The function that it returns puts them all back.
func (c *Cluster) SnapshotDisks() (putBack func()) {
	c.tb.Helper()
	saved := make([]string, len(c.Members))
	c.whileMembersAreDown(func(i int, dir string) {
		saved[i] = c.tb.TempDir()
		c.must(os.CopyFS(saved[i], os.DirFS(dir)))
	})
	return func() {
		c.whileMembersAreDown(func(i int, dir string) {
			c.must(os.RemoveAll(dir))
			c.must(os.CopyFS(dir, os.DirFS(saved[i])))
		})
	}
}

func (c *Cluster) whileMembersAreDown(each func(member int, dir string)) {
	for i := range c.Members {
		c.Stop(i)
	}
	for i := range c.Members {
		each(i, c.servers[i].dir)
		c.Restart(i)
	}
}
