package adapter

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/common/expfmt"
)

func TestEachStageIsCountedUnderItsOwnName(t *testing.T) {
	term, _ := withAPod(t)
	term.term = term
	for name, stage := range map[string]stage{"queued": queued, "offered": offered, "starting": starting, "running": running, "ended": lost} {
		term.core.pods["a"].stage = stage
		text, err := testutil.CollectAndFormat(term.Adapter, expfmt.TypeTextPlain, "sublet_kube_pods")
		if err != nil || !strings.Contains(string(text), `"`+name+`"} 1`) {
			t.Errorf("with a pod that is %s: %v\n%s", name, err, text)
		}
	}
}
