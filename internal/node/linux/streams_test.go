//go:build linux

package linux_test

import (
	"fmt"
	"strings"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestAStreamIsKeptWholeUpToItsLimitAndFailsByNamePastIt(t *testing.T) {
	const limit = int(grant.MiB)
	n := newNode(t, 2)
	n.Containers.LogSize, n.Containers.Scratch = 64*grant.KiB, grant.MiB
	r := open(t, n)
	var numbers strings.Builder
	for i := 1; numbers.Len() < limit; i++ {
		fmt.Fprintln(&numbers, i)
	}
	write := func(size int) string { return fmt.Sprint("seq 1000000 2>/dev/null | head -c ", size) }
	if got := r.run("fits", shell(write(limit))); got != numbers.String()[:limit] {
		t.Errorf("%d of its %d bytes are kept", len(got), limit)
	}
	for id, script := range map[container.ID]string{"one-more": write(limit + 1), "endless": "yes", "stderr": "yes >&2"} {
		s := shell(script)
		s.SplitStderr = true
		r.start(id, s)
		if end := r.end(id); end.Reason != container.OverDisk || !strings.Contains(end.Detail, "which is 1Mi") {
			t.Errorf("%s ended as %+v", id, end)
		}
		linuxtest.Eventually(t, "a read past the part that is kept fails", func() bool {
			chunk, err := r.h.ReadLog(link.LogQuery{ID: id, Offset: int64(limit)})
			if chunk.Done {
				t.Fatalf("a part of the output of %s passes for all of it", id)
			}
			return err != nil
		})
	}
}
