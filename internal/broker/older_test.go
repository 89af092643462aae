package broker

import (
	"testing"

	"sublet.example/sublet/container"
)

func TestASpecIsKeptFromAnAgentThatWouldIgnoreAPartOfIt(t *testing.T) {
	for name, change := range map[string]func(*container.Spec){
		"a read-only file": func(s *container.Spec) { s.Files = []container.File{{Path: "/a", ReadOnly: true}} },
		"a label":          func(s *container.Spec) { s.Labels = map[string]string{container.CPULimitLabel: "1000"} },
		"a team":           func(s *container.Spec) { s.Image, s.Team = "", "red" },
	} {
		t.Run(name, func(t *testing.T) {
			w, h := newWorld(t, 1), hello("n")
			h.BeforeV03 = true
			n := w.connect(0, h)
			r := n.request("a")
			change(r.Spec)
			answer := w.allocate(n.host, r)
			refused(t, answer, container.GrantClosed)
			equal(t, "its grant says so", answer.Grant.BeforeV03, true)
		})
	}
}
