package client

import (
	"sync"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/mono"
)

// maxBacklog bounds the items that one stream gathers. Past it the stream is not read.
const maxBacklog = 16 << 10

// backlog folds the messages of one stream into a single one.
type backlog[V any] interface {
	add(message *V)
	size() int
	take() *V // Empties it.
}

// relay passes what read puts to use, under the core's lock, and returns read's error once all of it is used.
//
// Each turn at the lock takes everything that has come. A large fleet's surge brings more than the core can handle,
// and with one message a turn the ends would wait for seconds behind grants that were long out of date.
func relay[V any](do doFunc, b backlog[V], read func(put func(*V)) error, use func(mono.Time, *session.Core, *V)) error {
	var mu sync.Mutex
	emptied, filled := sync.NewCond(&mu), false
	ready := make(chan struct{}, 1) // Holds a value, or the user is on its way, just while filled is set.
	var user sync.WaitGroup
	user.Go(func() {
		for range ready {
			do(func(now mono.Time, core *session.Core) {
				mu.Lock()
				message := b.take()
				filled = false
				mu.Unlock()
				emptied.Signal()
				use(now, core, message)
			})
		}
	})
	defer user.Wait()
	defer close(ready)
	return read(func(message *V) {
		mu.Lock()
		defer mu.Unlock()
		for b.size() >= maxBacklog {
			emptied.Wait()
		}
		if b.add(message); !filled {
			filled = true
			ready <- struct{}{}
		}
	})
}

// feedBacklog keeps only each node's newest grant, as a broker does for a slow reader.
type feedBacklog struct {
	feed  *api.Feed
	place map[string]int // In feed.Grants. Empty until a second message comes.
}

func (b *feedBacklog) add(next *api.Feed) {
	old := b.feed
	if b.feed = next; old == nil {
		return
	}
	if len(b.place) == 0 {
		b.place = make(map[string]int, len(old.Grants)+len(next.Grants))
		for i := range old.Grants {
			b.place[old.Grants[i].Node] = i
		}
	}
	for _, g := range next.Grants {
		if i, ok := b.place[g.Node]; !ok {
			b.place[g.Node], old.Grants = len(old.Grants), append(old.Grants, g)
		} else if !old.Grants[i].Version.After(g.Version) {
			old.Grants[i] = g
		}
	}
	next.Grants, next.Gone, next.Session = old.Grants, extend(old.Gone, next.Gone), max(old.Session, next.Session)
	if len(next.Brokers) == 0 {
		next.Brokers = old.Brokers
	}
}

func (b *feedBacklog) size() int {
	if b.feed == nil {
		return 0
	}
	return len(b.feed.Grants) + len(b.feed.Gone)
}

func (b *feedBacklog) take() *api.Feed {
	feed := b.feed
	*b = feedBacklog{}
	return feed
}

type endsBacklog struct{ ends api.Ends }

func (b *endsBacklog) add(next *api.Ends) {
	b.ends.Cursor, b.ends.Records = next.Cursor, extend(b.ends.Records, next.Records)
}

func (b *endsBacklog) size() int { return len(b.ends.Records) }

func (b *endsBacklog) take() *api.Ends {
	ends := b.ends
	b.ends = api.Ends{}
	return &ends
}

type answersBacklog struct{ answers []api.Answer }

func (b *answersBacklog) add(next *[]api.Answer) { b.answers = extend(b.answers, *next) }
func (b *answersBacklog) size() int              { return len(b.answers) }

func (b *answersBacklog) take() *[]api.Answer {
	answers := b.answers
	b.answers = nil
	return &answers
}

// extend is append, but takes more over if there is nothing before it.
func extend[T any](list, more []T) []T {
	if len(list) == 0 {
		return more
	}
	return append(list, more...)
}
