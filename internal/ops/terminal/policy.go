package terminal

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/rogpeppe/go-internal/diff"

	"sublet.example/sublet/internal/ops/explain"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// Source prints a policy's YAML. Into a file or a pipe it goes byte for byte, so that it can be set again; YAML itself
// has no room for an escape character.
func Source(w io.Writer, source string) error {
	if Is(w) {
		source = SafeLines(source)
	}
	_, err := io.WriteString(w, source)
	return err
}

// History prints a row for each version of the policy.
func History(w io.Writer, policies []*pb.Policy) error {
	t := NewTable("VERSION", "SET AT", "BY", "NOTE")
	for _, p := range policies {
		at := "-"
		if p.GetSetAt() != nil {
			at = p.GetSetAt().AsTime().Format(time.RFC3339)
		}
		t.Row(p.GetVersion(), at, cmp.Or(p.GetAuthor(), "-"), p.GetNote())
	}
	return t.Print(w)
}

// Change prints how a source, which goes by name, differs from the policy in force, and what it does to each pool.
func Change(w io.Writer, inForce *pb.Policy, name, source string, impacts []*pb.Impact) error {
	old := fmt.Sprint("version ", inForce.GetVersion())
	if source == inForce.GetSource() {
		Line(w, "%s is the same as %s, which is in force.", name, old)
	}
	lines := func(text string) []byte { return []byte(strings.ReplaceAll(text, "\r\n", "\n")) } // Or every line would differ.
	fmt.Fprint(w, SafeLines(string(diff.Diff(old, lines(inForce.GetSource()), Safe(name), lines(source)))))
	t := NewTable("POOL", "NODES", "JOINING", "LOWERED", "GRANTED NOW", "AFTER", "EVICTING", "EVICTED")
	for _, i := range impacts {
		t.Row(i.GetPool(), explain.Count(i.GetNodes()), explain.Count(i.GetJoining()), explain.Count(i.GetLowered()),
			pair(i.GetBefore()), pair(i.GetAfter()), explain.Count(i.GetEvicting()), pair(i.GetEvicted()))
	}
	return Sections(w, t)
}
