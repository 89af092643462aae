package replay

import (
	"strings"
	"testing"
	"time"
)

func TestAPartialFaultOfEveryBrokerThatOutlastsTheTrialIsNoticed(t *testing.T) {
	t.Parallel()
	for _, kind := range []PartialKind{CutFromNode, CutToNode, DropsLarge} {
		trial := Draw(wholeFaultSeeds + 1)
		trial.Mischief.Partials = nil
		for broker := range 3 + 2*strings.Count(trial.Scenario, "brokers: 5") {
			trial.Mischief.Partials = append(trial.Mischief.Partials, Partial{Kind: kind, Broker: broker, From: time.Second, Until: 10 * time.Minute})
		}
		if _, err := trial.Run(t.Context(), Options{}); err == nil || !strings.Contains(err.Error(), "no recovery") {
			t.Errorf("%s: got %v", kind, err)
		}
	}
}
