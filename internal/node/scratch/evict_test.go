//go:build linux

package scratch

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
)

// shortage is a disk of 10,000 MiB with a reserve of 2,000, in virtual time. Its containers hold only files with no name.
type shortage struct {
	Guard
	held    map[container.ID]grant.Bytes // In MiB.
	service grant.Bytes
	ahead   grant.Bytes   // What the file system has given a writer beyond its file's end, and takes back before the count.
	slow    time.Duration // Of each count.
	ends    map[container.ID]container.End
}

func inShortage(t *testing.T, held map[container.ID]grant.Bytes, story func(*testing.T, *shortage)) {
	disk := newDisk(Config{RunDir: t.TempDir(), StateDir: t.TempDir()})
	if _, err := disk.Make("any"); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(disk.writes.close)
	synctest.Test(t, func(t *testing.T) {
		s := &shortage{Guard: Guard{Disk: disk, Bound: 100 * grant.GiB}, held: held, ends: map[container.ID]container.End{}}
		s.Check(s.reading().Free, s.users())
		time.Sleep(10 * time.Second)
		if s.look() || len(s.ends) > 0 {
			t.Fatal("the disk is not short yet, and these have ended:", s.ends)
		}
		story(t, s)
		time.Sleep(time.Hour) // For any count that was left behind.
	})
}

func (s *shortage) reading() Reading {
	free := 10_000 - s.service
	for _, held := range s.held {
		free -= held
	}
	return Reading{
		Free: Room{(free - s.ahead) * grant.MiB, 1 << 30}, Least: Room{2000 * grant.MiB, 20_000}, Slack: Room{1000 * grant.MiB, 5000},
		Reread: func() (Room, error) { return Room{free * grant.MiB, 1 << 30}, nil },
	}
}

func (s *shortage) users() (users []User) {
	for id, held := range s.held {
		slow := s.slow / time.Duration(len(s.held))
		users = append(users, User{
			ID: id, Exited: func() bool { return false }, Kill: func(end container.End) { s.ends[id] = end },
			Fail:    func(err error) { s.ends[id] = container.End{Reason: container.NodeFault, Detail: err.Error()} },
			Unnamed: func() grant.Bytes { time.Sleep(slow); return held * grant.MiB },
		})
	}
	return users
}

func (s *shortage) look() (open bool) {
	time.Sleep(100 * time.Millisecond)
	users := s.users()
	return s.Evict(s.reading(), func() []User { return users })
}

func (s *shortage) expect(t *testing.T, open bool, named container.ID, ended ...container.ID) {
	t.Helper()
	if got := s.look(); got != open || (s.Evicting() != "") != open || !slices.Equal(slices.Sorted(maps.Keys(s.ends)), ended) {
		t.Fatalf("the node stays open: %t; these have ended: %v", got, s.ends)
	}
	for id, end := range s.ends {
		if end.Reason != container.NodeFault || (end.Cause == container.CauseFilledDisk) != (id == named) {
			t.Errorf("%s ended as %+v", id, end)
		}
	}
}

func TestOnlyTheContainerThatFillsADiskIsEvictedThoughAnotherHoldsMore(t *testing.T) {
	inShortage(t, map[container.ID]grant.Bytes{"holder": 6000, "idle": 0, "busy": 10}, func(t *testing.T, s *shortage) {
		s.held["filler"], s.held["busy"] = 2100, 50
		s.expect(t, true, "filler", "filler")
		s.held["filler"] += 400 // It takes a moment to die.
		s.expect(t, true, "filler", "filler")
		delete(s.held, "filler")
		s.expect(t, false, "filler", "filler") // The disk is no longer short.
	})
}

func TestAFillerIsEvictedAloneThoughItsFileShrinksBetweenTheLookAndTheCount(t *testing.T) {
	inShortage(t, map[container.ID]grant.Bytes{"neighbour": 0}, func(t *testing.T, s *shortage) {
		s.service, s.held["filler"], s.ahead = 7200, 900, 700
		s.expect(t, true, "", "filler")
	})
}

func TestNobodyIsEvictedIfTheRoomIsBackByTheCount(t *testing.T) {
	inShortage(t, map[container.ID]grant.Bytes{"neighbour": 0}, func(t *testing.T, s *shortage) {
		s.held["writer"], s.ahead = 7900, 700
		s.expect(t, true, "")
		s.ahead = 0
		s.expect(t, false, "") // The disk is no longer short.
	})
}

func TestNoWorkStartsBesideAVictimsFilesThoughItsDeathHasEndedTheShortage(t *testing.T) {
	for name, end := range map[string]func(*shortage){
		"they are removed": func(s *shortage) { delete(s.held, "filler") },
		"the wait is over": func(*shortage) { time.Sleep(evictWithin) },
	} {
		inShortage(t, map[container.ID]grant.Bytes{"neighbour": 0}, func(t *testing.T, s *shortage) {
			s.held["filler"] = 8500
			s.expect(t, true, "filler", "filler")
			s.held["filler"] = 7990
			if s.look(); s.Evicting() == "" {
				t.Errorf("the node takes work before %s", name)
			}
			end(s)
			s.expect(t, false, "filler", "filler")
		})
	}
}

func TestASecondFillerIsEvictedBeforeTheFirstsFilesAreGone(t *testing.T) {
	inShortage(t, map[container.ID]grant.Bytes{"neighbour": 500}, func(t *testing.T, s *shortage) {
		s.held["a"], s.held["b"] = 3900, 3700
		s.expect(t, true, "a", "a")
		s.held["b"] += 200
		s.expect(t, true, "a", "a", "b")
	})
}

func TestSeveralAreEvictedIfNoneHoldsEnough(t *testing.T) {
	inShortage(t, map[container.ID]grant.Bytes{"idle": 0}, func(t *testing.T, s *shortage) {
		s.service = 7500
		time.Sleep(countEvery)
		s.Check(s.reading().Free, s.users())
		time.Sleep(settleTime)
		s.held["a"], s.held["b"], s.held["c"] = 200, 190, 180
		s.expect(t, true, "a", "a", "b")
	})
}

func TestAVictimOfAServicesWritesIsNotBlamed(t *testing.T) {
	inShortage(t, map[container.ID]grant.Bytes{"holder": 3000, "idle": 0}, func(t *testing.T, s *shortage) {
		s.service, s.held["holder"] = 5000, 3100
		s.expect(t, true, "", "holder")
	})
}

func TestAllOfBatchGoesUnlessAnEvictionWillDoInTime(t *testing.T) {
	for name, story := range map[string]func(*testing.T, *shortage){
		"batch holds too little": func(t *testing.T, s *shortage) {
			s.service, s.held["filler"] = 8000, 100
			s.expect(t, false, "")
		},
		"it goes while the victim's files are removed": func(t *testing.T, s *shortage) {
			s.held["filler"] = 8100
			s.expect(t, true, "filler", "filler")
			s.service = 1000
			s.expect(t, false, "filler", "filler")
		},
		"the count never ends": func(t *testing.T, s *shortage) {
			s.slow, s.held["filler"] = 2*evictWithin, 8100
			s.expect(t, true, "")
			time.Sleep(evictWithin)
			s.expect(t, false, "")
		},
	} {
		t.Run(name, func(t *testing.T) { inShortage(t, map[container.ID]grant.Bytes{"neighbour": 0}, story) })
	}
}

func TestANeighbourOutlivesAVictimWhoseFilesAreSlowToGo(t *testing.T) {
	inShortage(t, map[container.ID]grant.Bytes{"neighbour": 0, "holder": 500}, func(t *testing.T, s *shortage) {
		s.held["filler"] = 7600
		for range 3 {
			s.expect(t, true, "filler", "filler")
			time.Sleep(evictWithin)
		}
		delete(s.held, "filler")
		s.service = 7600 // It has taken the room meanwhile.
		s.expect(t, true, "filler", "filler", "holder")
	})
}

func TestBatchIsHaltedAndNotKilledWhileItFillsADiskFasterThanItIsCounted(t *testing.T) {
	inShortage(t, map[container.ID]grant.Bytes{"neighbour": 0}, func(t *testing.T, s *shortage) {
		s.slow, s.held["filler"] = time.Second, 7500
		s.expect(t, false, "")
		s.held["filler"] += 800
		for range 2 {
			if s.expect(t, true, ""); !s.Halting() {
				t.Error("batch writes on")
			}
		}
		time.Sleep(time.Second)
		if s.expect(t, true, "filler", "filler"); s.Halting() {
			t.Error("the neighbour stays halted")
		}
	})
}

// XFS can set that much aside for a growing file in one call. By then the disk may refuse a write before the next heartbeat, so no container can be vouched for.
func TestANeighbourOutlivesAFillerThatTakesHalfOfTheReserveBetweenTwoLooks(t *testing.T) {
	inShortage(t, map[container.ID]grant.Bytes{"neighbour": 0}, func(t *testing.T, s *shortage) {
		s.held["filler"] = 9100
		var broken error
		if !s.look() {
			broken = errors.New("all of batch must go")
		}
		knownbug.Shows(t, "disk-filler-kills-neighbours", "all of batch", broken)
	})
}

func TestASlowCountIsWaitedForWhileTheDiskFillsSlowly(t *testing.T) {
	inShortage(t, map[container.ID]grant.Bytes{"neighbour": 0}, func(t *testing.T, s *shortage) {
		s.slow, s.held["filler"] = time.Second, 7990
		s.expect(t, false, "")
		s.held["filler"] += 20
		s.expect(t, true, "")
		time.Sleep(time.Second)
		s.expect(t, true, "filler", "filler")
	})
}

func TestADiskThatIsShortOfInodesCostsTheContainerThatHasThem(t *testing.T) {
	all := []holding{{User: User{ID: "large"}, held: Room{grant.GiB, 10}}, {User: User{ID: "many"}, held: Room{grant.MiB, 9000}}}
	if victims := chooseVictims(all, true, 2000); len(victims) != 1 || victims[0].ID != "many" {
		t.Errorf("got %+v", victims)
	}
}
