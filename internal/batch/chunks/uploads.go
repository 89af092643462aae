package chunks

import (
	"context"
	"slices"
	"time"

	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/mono"
)

// undoWithin bounds the deletions that a refusal waits for, and the writes that it overtakes.
const undoWithin = time.Minute

// Upload tells the chunks of one submission from the others of its team. Zero means that the client does not say.
// A submission that the quota refuses has no use for the part that fitted, which would keep all others out until a sweep.
type Upload uint64

type teamsUpload struct {
	team   string // As in [store.ChunkPlace.Team].
	upload Upload
}

func (k *Keeper) wasRefused(u teamsUpload) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	_, refused := k.refused[u]
	return refused
}

// write outlasts a client that hangs up at a refusal. One that is given up may land or not, so it could be neither deleted nor refunded.
func (k *Keeper) write(ctx context.Context, u teamsUpload, at store.ChunkPlace, content []byte) error {
	writing, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		if k.wasRefused(u) {
			_ = mono.Sleep(writing, undoWithin)
		}
		cancel()
	})()
	return k.opened.Load().PutChunk(writing, k.expected(), at, content)
}

// undo deletes the chunks that only one upload has asked for. A sweep takes any that a failure leaves.
func (k *Keeper) undo(ctx context.Context, u teamsUpload) {
	places := k.forgetAdded(u)
	if len(places) == 0 {
		return
	}
	named, err := k.queue.NamedChunks() // The upload may have mended the input of an earlier job.
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), undoWithin) // A client hangs up at its first refusal.
	defer cancel()
	_ = k.deleteAll(ctx, k.opened.Load(), slices.DeleteFunc(places, func(at store.ChunkPlace) bool { return named[at.Chunk()] }))
}

// forgetAdded leaves a chunk that is still being written to its own call.
func (k *Keeper) forgetAdded(u teamsUpload) (places []store.ChunkPlace) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for at, last := range k.uses {
		if last.upload != u.upload || at.Team() != u.team {
			continue
		}
		if k.refused[u] = time.Now(); last.calls == 0 {
			places = append(places, at)
			delete(k.uses, at)
		}
	}
	return places
}
