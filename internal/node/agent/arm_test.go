package agent

import (
	"testing"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
)

// The keeper times the services' growth from Watch.Beat, so that must be when Watch.Used was read.
func TestAnOrderBetweenTwoStepsDoesNotPassForAReading(t *testing.T) {
	s := newStory(t, size(16, 64), size(6, 38))
	read := s.host.Now
	s.host.Now = read.Add(host.Step / 2)
	s.terms.Target.CPU /= 2
	s.terms.Version.Counter++
	if s.order(link.Order{}); s.host.Armed().Beat != read {
		t.Errorf("its reading is dated %v late", s.host.Armed().Beat.Sub(read))
	}
}
