package explain

import (
	"fmt"
	"strings"
	"testing"

	"sublet.example/sublet/container"
)

func TestAContainerThatWasTooSlowToFreeIsNotPutDownToTheServices(t *testing.T) {
	end := container.End{Reason: container.ReclaimedMemory, Cause: container.CauseSlowToFree, Detail: "it wanted more memory than the node could free in time: 8Mi of its 621Mi were huge pages; it cost least, at priority 0"}
	story := fmt.Sprint(Container(container.Record{ID: "a", State: container.Ended, End: end}))
	for text, want := range map[string]bool{"8Mi of its 621Mi": true, "unrequested": true, "give memory back": false, "Nothing is wrong": false, "cost least": false} {
		if strings.Contains(story, text) != want {
			t.Errorf("%q in %s", text, story)
		}
	}
}
