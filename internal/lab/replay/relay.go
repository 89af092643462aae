package replay

import (
	"sync"
	"time"

	"sublet.example/sublet/internal/lab/judge/history"
)

// relay takes the judging of the scheduler's events off the control plane's goroutine, which bounds a long run.
// It keeps a second's events, and passes them on beside the next second.
type relay struct {
	history.Sink
	// done is called when the Sink has every event before the given time.
	done   func(time.Duration) error
	beside bool // Another CPU may be used.

	events, passing []history.Event
	running         sync.WaitGroup
	err             error
}

// Fleet implements history.Sink, for the control plane's goroutine only.
func (r *relay) Fleet(e *history.Event) { r.events = append(r.events, *e) }

// pass passes on the events so far, which are all that there will be before now. It returns an earlier pass's error.
func (r *relay) pass(now time.Duration) error {
	if err := r.wait(); err != nil {
		return err
	}
	r.events, r.passing = r.passing[:0], r.events
	work := func() {
		for i := range r.passing {
			r.Sink.Fleet(&r.passing[i])
		}
		r.err = r.done(now)
	}
	if r.beside {
		r.running.Go(work)
	} else {
		work()
	}
	return nil
}

func (r *relay) wait() error {
	r.running.Wait()
	return r.err
}
