package replay

import (
	"fmt"
	"strings"
	"testing"
)

// hot returns a surge with other luck, and every load's max at 0.97.
func hot(t Trial, luck uint64) Trial {
	seed := t.Seed*1000 + luck
	t.Seed, t.Scenario = seed, strings.NewReplacer(
		fmt.Sprint("seed: ", t.Seed), fmt.Sprint("seed: ", seed), "max: 0.9}", "max: 0.97}", "max: 0.94}", "max: 0.97}").Replace(t.Scenario)
	return t
}

// Any change to the rule moves a seed's luck, so most causes have several.
func TestSurgesThatRestoredLateNowPass(t *testing.T) {
	stalls, hostileStalls, handover := DrawSurge(800903), DrawSurge(901610).Hostile(), DrawSurge(1100352).Hostile()
	for bug, trials := range map[string][]Trial{
		"a bad step, and then a race with a long stall":           {stalls, hot(stalls, 21), hot(stalls, 28), hostileStalls, hot(hostileStalls, 16), hot(hostileStalls, 35)},
		"noise lifted the quota into one bad step after another":  {DrawSurge(1008280), DrawSurge(1009566)},
		"the keeper took an old disturbance for a young one":      {handover, hot(handover, 2), hot(handover, 15)},
		"short spikes hid in noise, a second apart":               {DrawSurge(9300073)},
		"a race that was seen late killed those it should spare":  {DrawSurge(9302617)},
		"a surge brought the kills for a lease forward":           {DrawSurge(6400070)},
		"short spikes hardly moved a probe":                       {DrawSurge(9623493)},
		"a race's stall came on top of its teardown":              {DrawSurge(9901061).Hostile(), DrawSurge(9903188).Hostile(), DrawSurge(11101176).Hostile()},
		"spared containers fell due just after a race":            {DrawSurge(9900414).Hostile()},
		"kills that could wait were made just after a jump":       {DrawSurge(22000154).Hostile()},
		"the keeper ended a live agent's hold, behind a queue":    {DrawSurge(31000135).Hostile()},
		"a new service took the cores that were to clear a queue": {DrawSurge(32000751)},
		"small kills for steady growth each hurt a full machine":  {DrawSurge(33000585).Hostile()},
		"an agent killed a batch at each of its restarts":         {DrawSurge(33000008).Hostile()},
		"the last victims of a steady growth were slow to free":   {DrawSurge(33000754).Hostile()},
		"a new agent offered the cores that victims had taken":    {DrawSurge(33000706).Hostile()},
		"noise hid a bad step on the way to a race":               {DrawSurge(9901434).Hostile()},
	} {
		for _, trial := range trials {
			t.Run(fmt.Sprint(trial.Seed), func(t *testing.T) {
				t.Parallel()
				if err := trial.runOnEachMachine(t); err != nil {
					t.Errorf("%s: %v", bug, err)
				}
			})
		}
	}
}

func TestAServiceThatTheKeeperHeldForLongIsNotHurtByLaterKills(t *testing.T) {
	for kills, seed := range map[string]uint64{
		"the agent's for the next service": 50000173, "a stuttering agent's": 50000187, "those at the end of the hold": 50000400,
	} {
		t.Run(kills, func(t *testing.T) {
			t.Parallel()
			if _, err := DrawSurge(seed).Hostile().Run(t.Context(), Options{}); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestNoiseThatAnEmptyMachineShowedDoesNotKeepAGrantTooLarge(t *testing.T) {
	if err := DrawSurge(9900443).Hostile().runOnEachMachine(t); err != nil {
		t.Error(err)
	}
}
