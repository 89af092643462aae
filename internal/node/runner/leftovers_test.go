//go:build linux

package runner

import (
	"testing"
	"time"
)

func TestALeftoverProcessIsChargedOnlyForTimeThatIsItsOwn(t *testing.T) {
	var starved, spinning leftovers
	for at := time.Duration(0); at < 2*leftoverWork; at += leftoverLook {
		starved.judge(time.Hour, false, true, false)
		spinning.judge(time.Hour+at, false, false, false)
	}
	if starved.over || starved.worked > 0 {
		t.Errorf("one that got no CPU for its input is at %+v", starved)
	}
	if spinning.over || spinning.worked < leftoverWork {
		t.Errorf("one that only computes is at %+v", spinning)
	}
}
