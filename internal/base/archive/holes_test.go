package archive

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"sublet.example/sublet/grant"
)

func TestAFileWithMoreHolesThanAnArchiveHasEntriesIsPacked(t *testing.T) {
	const rows, most = 30, 20
	from, fromErr := os.OpenRoot(t.TempDir())
	to, toErr := os.OpenRoot(t.TempDir())
	if err := errors.Join(fromErr, toErr); err != nil {
		t.Fatal(err)
	}
	defer from.Close()
	defer to.Close()
	f, err := from.Create("matrix")
	for row := int64(0); row < rows && err == nil; row++ {
		_, err = f.WriteAt([]byte{byte(row) + 1}, row*60*holeSize)
	}
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		t.Fatal(err)
	}
	l, err := listWithin(Folder{from}, Options{Limit: 8 * grant.MiB, Sparse: true}, most)
	if err != nil {
		t.Fatal(err)
	}
	var packed bytes.Buffer
	if err := errors.Join(l.Pack(&packed), Unpack(to, &packed, Caller)); err != nil {
		t.Fatal(err)
	}
	want, _ := from.ReadFile("matrix")
	if got, err := to.ReadFile("matrix"); err != nil || !bytes.Equal(got, want) {
		t.Errorf("it came back changed, with %d of %d bytes: %v", len(got), len(want), err)
	}
}
