package rundir

import (
	"sync"
	"testing"

	"sublet.example/sublet/container"
)

func TestAMarkThatSeveralWriteAtOnceIsNeverSeenTorn(t *testing.T) {
	for range 200 {
		folder := Folder(t.TempDir())
		var writers sync.WaitGroup
		for range 8 {
			writers.Go(func() {
				err := folder.SetMark(Ended, container.End{Reason: container.Exited})
				if mark, _ := folder.Mark(Ended); err != nil || mark.End.Reason != container.Exited {
					t.Errorf("it reads %+v, after %v", mark.End, err)
				}
			})
		}
		writers.Wait()
	}
}
