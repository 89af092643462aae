package session

import (
	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// Tag names one call or stream. The Core ignores whatever arrives under a tag that it has given up.
type Tag uint64

// Net carries the Core's messages. No method may block or change the Core, and any message may be lost.
// A call or stream that breaks is reported with [Core.Failed]; one that merely hangs is timed out by the Core.
type Net interface {
	// Open asks for a session. The reply goes to [Core.Opened].
	Open(tag Tag, address string, open api.Open)
	// Connect opens a connection to one broker: the feed of its own nodes, which goes to [Core.Feed], and a way to Allocate.
	Connect(tag Tag, address string, session api.Session)
	// Allocate sends requests on a connection, for that broker to decide without forwarding. The answers go to
	// [Core.Answers], in any order and grouping. The slice is valid only during the call.
	Allocate(conn Tag, requests []api.Request)
	// Follow streams the pool's ends after a cursor to [Core.Ends].
	Follow(tag Tag, address string, from grant.Cursor)
	// Stop commits stops for ids that have no final record up to [Core.Read]. Success goes to [Core.Stopped].
	// The slice may be kept.
	Stop(tag Tag, address string, session api.Session, ids []container.ID, why container.StopReason)
	// Heartbeat needs no reply, but a broker's word that the session is over goes to [Core.Fenced].
	Heartbeat(address string, heartbeat api.Heartbeat)
	// Cancel gives up a call or stream.
	Cancel(tag Tag)
}

// Handler is the scheduler that a Core serves. Its methods must not block, and may call the Core's scheduler-side
// methods. Their pointers are valid only during the call, except a *Node, which lasts as long as the Core.
type Handler interface {
	// Opened starts a session, and voids whatever an earlier one said. Until Ready, work that is not in Unfinished
	// may have ended: the ends say so. It returns the cursor to read them from, or zero for the last confirmed one.
	Opened(now mono.Time, opened *api.Opened) (from grant.Cursor)
	// Changed says that a node's grant or its free room has changed. Like Ready, it waits for the ends up to the
	// session's start.
	Changed(now mono.Time, node *Node)
	// Answered settles a request, once: as Acknowledged, Refused or Conflict. Unknown outcomes never get here,
	// and nor does a conflict that may be with an earlier try of the same request.
	Answered(now mono.Time, answer *api.Answer)
	// Ended gives each final record of the pool, refusals too, in order, and after that id's Answered.
	// Records after the cursor that Opened returned are given again in each session. If the ledger was restored, which
	// shows as another cluster, earlier ones may come again too, and a container that had ended may end a second time.
	Ended(now mono.Time, record *container.Record)
	// Ready is the moment to place work. It comes at each Step, once the ends up to the session's start are read.
	Ready(now mono.Time, core *Core)
	// Lost says that the session is over, most likely because another scheduler holds the pool. The Core waits as a
	// standby, and calls Opened again if its turn comes.
	Lost(now mono.Time)
}

// Observer sees everything that a Core sends and receives, before it is sent or acted on.
type Observer interface {
	Opened(now mono.Time, opened *api.Opened)
	Requested(now mono.Time, request *api.Request) // Retries too.
	Answered(now mono.Time, answer *api.Answer)    // As received: unknown, repeated and late ones too.
	Record(now mono.Time, record *container.Record)
	Held(now mono.Time, g *grant.Grant) // The view of a grant, after merging and closing.
	// Flush comes before the effects of what was observed leave the process.
	Flush()
}

// Unobserved is an Observer that does nothing. Embed it to observe only some things.
type Unobserved struct{}

// Opened does nothing.
func (Unobserved) Opened(mono.Time, *api.Opened) {}

// Requested does nothing.
func (Unobserved) Requested(mono.Time, *api.Request) {}

// Answered does nothing.
func (Unobserved) Answered(mono.Time, *api.Answer) {}

// Record does nothing.
func (Unobserved) Record(mono.Time, *container.Record) {}

// Held does nothing.
func (Unobserved) Held(mono.Time, *grant.Grant) {}

// Flush does nothing.
func (Unobserved) Flush() {}
