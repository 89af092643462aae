package session

import (
	"testing"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
)

func TestWindowsLastOnlyWhileSomeBrokerAnnouncesThem(t *testing.T) {
	r := openRig(t)
	r.feed("b", api.Feed{Calendar: &api.Calendar{Windows: []grant.Window{{Name: "sale"}}}})
	if r.pass(silence); len(r.Windows()) != 1 {
		t.Fatalf("beside brokers that announce none: %v", r.Windows())
	}
	r.quiet["b"] = true
	r.pass(2 * silence)
	r.quiet["b"] = false
	if r.pass(4 * silence); len(r.Windows()) != 0 {
		t.Errorf("after that broker came back as an older release: %v", r.Windows())
	}
}
