package explain

import (
	"fmt"
	"slices"
	"strings"

	pb "sublet.example/sublet/proto/sublet/v1"
)

// cloneHealth names the nodes whose names a second machine keeps claiming.
func cloneHealth(s *pb.GetStatusResponse) []Finding {
	const mostNamed = 5
	var names []string
	count := 0
	for _, b := range s.GetBrokers() {
		names, count = append(names, b.GetClonedNodes()...), count+int(b.GetClonedCount())
	}
	if count == 0 {
		return nil
	}
	slices.Sort(names)
	names = names[:min(len(names), mostNamed)]
	list := strings.Join(names, ", ")
	if count > len(names) {
		list += fmt.Sprintf(" and %d more", count-len(names))
	}
	text := "a second machine claims the name of node " + list + ", and is refused: a copy of a disk image needs its own certificate. The brokers' logs have its address"
	return []Finding{{Problem, text, ""}}
}
