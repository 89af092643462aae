package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
)

func TestANodeTakesTheFirstTaskInLineThatDoesNotShunIt(t *testing.T) {
	for seed := range uint64(20) {
		r, random := newRig(), rand.New(rand.NewPCG(seed, 1))
		var waiting []*job
		for range 1000 {
			request := size(float64(1+random.IntN(8)), float64(1+random.IntN(8)))
			if random.IntN(3) > 0 {
				j := &job{Shape: Shape{Request: request}, Constraint: Constraint{Needs: session.Needs{Labels: ssdIf(random.IntN(4) > 0)}}}
				r.Add(&j.Ticket, j, j.Shape)
				waiting = append(waiting, j)
				continue
			}
			plain := random.IntN(4) > 0
			n := &node{Room: Room{Free: request, Target: request, Node: &session.Node{Grant: grant.Grant{Labels: ssdIf(!plain)}}}}
			i := slices.IndexFunc(waiting, func(j *job) bool { return j.Request.Fits(request) && (j.Labels == "" || !plain) })
			if got := r.laneFor(n); (got == nil) != (i < 0) || got != nil && got.head.task != waiting[i] {
				t.Fatalf("seed %d: %+v goes to %+v, not to number %d in line", seed, n.Room, got, i)
			}
			if i >= 0 {
				r.Remove(&waiting[i].Ticket)
				waiting = slices.Delete(waiting, i, i+1)
			}
		}
	}
}

// ssdIf returns a label that some nodes have, and some tasks select.
func ssdIf(ssd bool) grant.Labels {
	if ssd {
		return grant.LabelsOf(map[string]string{"disk": "ssd"})
	}
	return ""
}

func allBut(willing, nodes int) *Refusers {
	r := new(Refusers)
	for node := range nodes {
		if node != willing {
			r.Add(node, 0)
		}
	}
	return r
}

// Teams, quotas, priorities and sizes make for claims of every kind, while nodes gain and lose a label.
func TestNoTaskIsOfferedANodeThatItShunsAndAllStartInTheEnd(t *testing.T) {
	const tasks = 600
	for seed := range uint64(20) {
		r, random, target := newRig(), rand.New(rand.NewPCG(seed, 2)), size(8, 8)
		r.SetTerms(1, Terms{Weight: 1, Quota: grant.Total(size(12, 12))})
		rooms, needy := slices.Repeat([]Room{{Free: target, Target: target}}, 6), map[*job]bool{}
		refusers := map[*job]*Refusers{}
		for i := range rooms {
			rooms[i].Node = &session.Node{Index: i}
		}
		for range tasks {
			cores := float64(int(1) << random.IntN(4))
			j := r.add("", Shape{Team: Team(random.IntN(3)), Priority: random.Int32N(2), Request: size(cores, float64(1+random.IntN(8)))})
			if needy[j] = random.IntN(2) == 0; random.IntN(2) == 0 {
				refusers[j] = allBut(random.IntN(len(rooms)), len(rooms))
			}
		}
		var running []started
		for step, ended := 0, 0; ended < tasks; step++ {
			if r.now = r.now.Add(time.Second); step == 10*tasks {
				t.Fatalf("seed %d: %d tasks never start", seed, r.Waiting())
			}
			changed := random.IntN(len(rooms))
			rooms[changed].Node.Grant.Labels = ssdIf(random.IntN(3) == 0)
			r.SetNode(r.now, changed, rooms[changed])
			for j, node, ok := r.Next(r.now); ok; j, node, ok = r.Next(r.now) {
				switch room := &rooms[node]; {
				case j.Labels != "" && room.Node.Grant.Labels == "", j.Refusers.Has(room.Node):
					t.Fatalf("seed %d: %+v is offered a node that it shuns", seed, j.Shape)
				case refusers[j].Has(room.Node):
					j.Refusers = refusers[j]
					r.Divert(&j.Ticket, j, j.Shape)
				case room.Node.Grant.Labels == "" && needy[j]:
					j.Labels = ssdIf(true)
					r.Divert(&j.Ticket, j, j.Shape)
				default:
					r.Use(j.Team, j.Request)
					room.Free, running = room.Free.Sub(j.Request), append(running, started{j, node})
				}
				r.SetNode(r.now, node, rooms[node])
			}
			if len(running) > 0 {
				s := running[0]
				running, ended, rooms[s.node].Free = running[1:], ended+1, rooms[s.node].Free.Add(s.Request)
				r.Use(s.Team, grant.Resources{}.Sub(s.Request))
				r.SetNode(r.now, s.node, rooms[s.node])
			}
		}
	}
}
