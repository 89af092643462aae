package console

import (
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/ops/explain"
)

const (
	// historyPath is where a broker serves its History to the others.
	historyPath = "/history"
	// maxHistory is enough for a thousand pools.
	maxHistory = 128 << 20
)

// sentHistory is a History on its way to another broker. It has ages in place of times, so their clocks need not agree.
type sentHistory struct {
	Cluster string
	Tracks  map[string]sentTrack
}

type sentTrack struct {
	Points                              [len(windows)][]sentPoint
	Ends                                []uint64
	KilledCPUMillis, DeliveredCPUMillis uint64
	Age                                 time.Duration
}

type sentPoint struct {
	FirstAge, LastAge, Covers time.Duration
	Samples, Median, Tail     int
	Sum                       explain.Split
	Ends                      []uint64
	Outcome                   outcome
}

func (h *History) serve(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/octet-stream")
	_ = gob.NewEncoder(w).Encode(h.export(time.Now())) // The reader sees a reply that is cut short.
}

func (h *History) export(now time.Time) sentHistory {
	h.mu.Lock()
	defer h.mu.Unlock()
	all := sentHistory{h.cluster, map[string]sentTrack{}}
	for name, t := range h.tracks {
		ends := t.ends
		sent := sentTrack{Ends: ends[:], KilledCPUMillis: t.used.killed, DeliveredCPUMillis: t.used.delivered, Age: now.Sub(t.at)}
		for i, points := range t.points {
			for _, p := range points {
				sent.Points[i] = append(sent.Points[i], sentPoint{now.Sub(p.first), now.Sub(p.last), p.covers, p.samples, p.median, p.tail, p.sum, p.ends[:], p.outcome})
			}
		}
		all.Tracks[name] = sent
	}
	return all
}

func (s sentHistory) history(now time.Time) *History {
	tally := func(counts []uint64) (t container.Tally) {
		copy(t[:], counts)
		return t
	}
	h := &History{cluster: s.Cluster, tracks: map[string]*track{}}
	for name, sent := range s.Tracks {
		t := &track{ends: tally(sent.Ends), used: usedCPU{sent.DeliveredCPUMillis, sent.KilledCPUMillis}, at: now.Add(-sent.Age)}
		for i, points := range sent.Points {
			for _, p := range points {
				t.points[i] = append(t.points[i], point{now.Add(-p.FirstAge), now.Add(-p.LastAge), p.Samples, p.Covers, p.Sum, p.Median, p.Tail, tally(p.Ends), p.Outcome})
			}
		}
		h.tracks[name] = t
	}
	return h
}

// FetchHistory returns the History of the broker at a URL. That of a broker of 0.3.0 is empty.
func FetchHistory(ctx context.Context, client connect.HTTPClient, broker string) (*History, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, broker+historyPath, nil)
	if err != nil {
		return nil, err
	}
	asked := time.Now()
	reply, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if reply.StatusCode == http.StatusNotFound {
		return new(History), nil
	}
	var sent sentHistory
	if err := gob.NewDecoder(io.LimitReader(reply.Body, maxHistory)).Decode(&sent); err != nil {
		return nil, fmt.Errorf("read the history of %s, which answered %s: %w", broker, reply.Status, err)
	}
	return sent.history(asked), nil
}

// HasLapsed reports whether a sample now would be the first, or the first after a gap.
func (h *History) HasLapsed(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	fleet := h.tracks[""]
	return fleet == nil || now.Sub(fleet.at) > longestPause
}

// Fill replaces h with another broker's History, if that has more samples. The caller gives up theirs.
func (h *History) Fill(theirs *History) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if theirs.samples() > h.samples() {
		h.cluster, h.tracks = theirs.cluster, theirs.tracks
	}
}

func (h *History) samples() (n int) {
	if fleet := h.tracks[""]; fleet != nil {
		for _, p := range fleet.points[len(windows)-1] {
			n += p.samples
		}
	}
	return n
}
