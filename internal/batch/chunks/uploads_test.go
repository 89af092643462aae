package chunks

import (
	"errors"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/knownbug"
)

// upload puts a chunk for each letter, until one fails.
func (l *leader) upload(as Upload, letters string) (err error) {
	for i := 0; i < len(letters) && err == nil; i++ {
		err = l.Put(l.t.Context(), "ads", as, chunkOf(letters[i]), []byte{letters[i]})
	}
	return err
}

func chunkOf(letter byte) container.Chunk { return container.ChunkOf([]byte{letter}) }

func (l *leader) wantStored(letters string, want bool) {
	l.t.Helper()
	for _, letter := range []byte(letters) {
		if has, err := l.Has(l.t.Context(), "ads", chunkOf(letter)); has != want || err != nil {
			l.t.Errorf("the store has %c: %v, %v", letter, has, err)
		}
	}
}

func (l *leader) wantRefused(as Upload, letters string) {
	l.t.Helper()
	if err := l.upload(as, letters); !errors.Is(err, ErrOverQuota) {
		l.t.Errorf("the upload of %s gave %v", letters, err)
	}
}

func TestAnInputThatIsRefusedLeavesRoomForASmallerOne(t *testing.T) {
	lead(t, func(l *leader) {
		l.Quota = 3 * leastCharge
		l.wantRefused(1, "abc")
		l.wantStored("ab", false)
		l.wantRefused(1, "c") // It would fit now, but its input is no longer whole.
		l.check(l.upload(2, "de"))
	})
}

func TestAnInputThatIsRefusedLeavesRoomThoughItsUploadIsNotKnownWhole(t *testing.T) {
	for _, before := range []func(*leader){
		func(l *leader) { l.check(l.upload(0, "ab")) },                            // A client of 0.4.0.
		func(l *leader) { l.check(l.upload(1, "ab")); l.shortTerms(time.Minute) }, // An earlier leader.
	} {
		lead(t, func(l *leader) {
			before(l)
			l.Quota = 3 * leastCharge
			l.wantRefused(1, "c")
			knownbug.Shows(l.t, "refused-input-fills-quota", "reached the scheduler's --input-quota", l.upload(2, "d"))
		})
	}
}

func TestARefusedUploadTakesAwayNothingThatAnotherMayNeed(t *testing.T) {
	lead(t, func(l *leader) {
		l.Quota = 9 * leastCharge
		l.check(l.upload(0, "a"), l.upload(2, "bc"), l.upload(1, "abdefgh"))
		l.wantStored("d", true)
		l.check(l.upload(2, "e"), l.Require(l.t.Context(), "ads", []container.Chunk{chunkOf('f')}))
		l.check(l.Put(l.t.Context(), "maps", 1, chunk, content))
		l.wantRefused(0, "i")
		l.wantStored("a", true)
		l.wantRefused(1, "i")
		l.wantStored("abcdef", true)
		l.wantStored("gh", false)
		l.check(submit(l.Keeper, "maps"))
	})
}

func TestARefusedUploadLeavesAChunkThatItHasMendedForAJob(t *testing.T) {
	lead(t, func(l *leader) {
		l.Quota = leastCharge
		l.named.Store(true)
		l.check(l.Put(l.t.Context(), "maps", 1, chunk, content))
		if err := l.Put(l.t.Context(), "maps", 1, chunkOf('a'), []byte("a")); !errors.Is(err, ErrOverQuota) {
			l.t.Error(err)
		}
		l.check(submit(l.Keeper, "maps"))
	})
}
