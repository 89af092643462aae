package reclaim

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// packed is the tolerance of a service that requests all of 32 cores, and all but so much of 128 GiB.
func packed(unrequested int, worst Surge) *Tolerance {
	t := ToleranceOf(&host.Sample{
		Capacity: size(32, 128), Services: []host.Service{{Request: size(32, 128-unrequested), P99Target: 40 * time.Millisecond}},
	}, worst)
	return &t
}

func holding(gib grant.Bytes, huge float64) Pages {
	return Pages{Request: gib * grant.GiB}.Filled(huge)
}

func TestServicesLoseEveryCoreWhileTheyWaitAndOtherwiseOneForEachVictim(t *testing.T) {
	var r Model
	one := []Pages{holding(1, 0)}
	for idle, want := range map[grant.Bytes]float64{grant.GiB: 32 * (0.025 + 0.18), 127 * grant.GiB: 0.18 / 0.85} {
		if got := r.Lost(one, packed(0, AnySurge), idle); math.Abs(float64(got)-want) > 0.01 {
			t.Errorf("with %v idle they lose %.3f core-seconds, want %.3f", idle, got, want)
		}
	}
}

func TestAModelsAnswerDoesNotDependOnWhatItWasAskedBefore(t *testing.T) {
	random, tolerance := rand.New(rand.NewPCG(1, 2)), packed(14, AnySurge)
	draw := func() Pages {
		return holding(1+grant.Bytes(random.IntN(4)), []float64{0.12, 0.8, 0.97}[random.IntN(3)])
	}
	var used Model
	pages := []Pages{draw()}
	for range 2000 {
		switch i := random.IntN(len(pages)); random.IntN(4) {
		case 0:
			pages = append(pages, draw())
		case 1:
			pages = slices.Delete(pages, i, min(i+len(pages)/10, len(pages)))
		default:
			pages[i] = draw()
		}
		if got, want := used.Lost(pages, tolerance, 60*grant.GiB), new(Model).Lost(pages, tolerance, 60*grant.GiB); got != want {
			t.Fatalf("the services lose %v by a used model and %v by a new one, for %+v", got, want, pages)
		}
	}
}

func TestWhatAFullNodeCanHold(t *testing.T) {
	stated := Surge{Load: 0.9, Growth: float64(grant.GiB) / 2}
	forked := holding(1, 0.4)
	forked.Aside = forked.Small * 2 / 3
	for name, c := range map[string]struct {
		pages []Pages
		*Tolerance
		want bool
	}{
		"many that are huge":                     {slices.Repeat([]Pages{holding(2, 0.97)}, 20), packed(0, AnySurge), true},
		"as much in one":                         {[]Pages{holding(40, 0.97)}, packed(0, AnySurge), false},
		"that, in a stated surge":                {[]Pages{holding(40, 0.97)}, packed(0, stated), true},
		"small pages":                            {[]Pages{holding(4, 0)}, packed(0, AnySurge), false},
		"those, in unrequested memory":           {[]Pages{holding(4, 0)}, packed(5, AnySurge), true},
		"more than one core frees in time":       {[]Pages{holding(8, 0)}, packed(64, stated), false},
		"too many to free while a start is held": {slices.Repeat([]Pages{holding(5, 0)}, 8), packed(64, stated), false},
		"one process":                            {[]Pages{holding(1, 0.4)}, packed(0, AnySurge), false},
		"the same in three":                      {[]Pages{forked}, packed(0, AnySurge), true},
	} {
		idle := 2 * grant.GiB
		for _, p := range c.pages {
			idle += p.Memory
		}
		if got := new(Model).Fits(c.pages, c.Tolerance, idle); got != c.want {
			t.Errorf("%s: fits is %v", name, got)
		}
	}
}

func TestOneVictimServesEveryDemandAndGoesForTheMostPressing(t *testing.T) {
	containers := []host.Container{
		{ID: "old", Request: size(1, 4), CPU: time.Hour}, {ID: "young", Request: size(1, 4)}, {ID: "dying", Request: size(1, 4), Phase: host.Dying},
	}
	chosen := Choose(nil, containers, []Demand{
		{Size: Request, Within: time.Minute}, {Size: Request, Keep: size(1, 8), Within: Soon}, {Size: requested, Keep: bytes(4 * grant.GiB)},
	})
	got := map[container.ID]time.Duration{}
	for _, v := range chosen {
		got[v.ID] = v.For.Within
	}
	if len(chosen) != 2 || chosen[0].ID != "young" || got["young"] != 0 || got["old"] != time.Minute {
		t.Errorf("got %v", got)
	}
}
