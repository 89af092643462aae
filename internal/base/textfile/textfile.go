// Package textfile reads the files that people write: settings, policies, scenarios and tables.
package textfile

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"regexp"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"sublet.example/sublet/grant"
)

// Read returns the text of the file at path, as [ReadAll] does.
func Read(path string, most grant.Bytes) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return ReadAll(f, most)
}

// ReadAll returns f's text, or an error if it has more than most bytes. UTF-16 that starts with a byte-order mark
// becomes UTF-8. The mark is dropped from the start of any line, where joining two files leaves it.
func ReadAll(f *os.File, most grant.Bytes) ([]byte, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(f, unicode.BOMOverride(transform.Nop)), int64(most)+1))
	if len(text) > int(most) {
		return nil, fmt.Errorf("%s: the file is over %v", f.Name(), most)
	}
	return bytes.ReplaceAll(text, []byte("\n\ufeff"), []byte("\n")), err
}

var unseen = regexp.MustCompile(`(?m)^ *\t|\x{a0}`)

// Hint adds to a YAML parser's error the likely cause that an editor does not show. It passes nil through.
func Hint(err error, text []byte) error {
	at := unseen.FindIndex(text)
	if err == nil || at == nil {
		return err
	}
	what := "a no-break space"
	if text[at[1]-1] == '\t' {
		what = "a tab"
	}
	return fmt.Errorf("%w (line %d has %s, where YAML needs plain spaces)", err, 1+bytes.Count(text[:at[0]], []byte("\n")), what)
}
