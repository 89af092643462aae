package apipb

import (
	"maps"
	"math/rand/v2"
	"testing"

	"sublet.example/sublet/container"
)

func TestAPlaceArrivesAsVariablesWhateverItsTemplateHas(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		sent := requestsFor(4, func(int) *container.Spec {
			s := jobSpec(0)
			if random.IntN(3) == 0 {
				s.Env[container.JobVar] = "the submitter's"
			}
			if job := random.Uint64N(3); job > 0 {
				s.Place = container.Place{Job: job, Index: random.Uint32N(2), Count: 2}
			}
			return s
		})
		_, got, err := AllocateFrom(AllocateTo(session, sent))
		if err != nil {
			t.Fatal(err)
		}
		for i := range sent {
			if want := sent[i].Spec.WholeEnv(); !maps.Equal(got[i].Spec.Env, want) {
				t.Fatalf("got %v, want %v", got[i].Spec.Env, want)
			}
		}
	}
}
