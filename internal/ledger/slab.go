package ledger

import (
	"iter"
	"slices"
	"sync/atomic"
)

// slot is an item's place in a slab. Members may give one item different slots, so their order must never show.
type slot uint32

// pageLen makes a page of records just fit 4 KiB. With larger ones, nearly every page is copied during each snapshot.
const pageLen = 36

type page[T any] struct {
	items [pageLen]T
	born  uint64 // The slab's generation when this copy was made.
}

// slab is an array in copy-on-write pages. Freezing it copies one pointer a page, and a page is copied only if it
// is written while a frozen view is still being read. A free slot holds the zero T.
type slab[T any] struct {
	pages      []*page[T]
	free       []slot
	used       slot
	generation uint64
	readers    atomic.Int32 // Frozen views not yet released.
}

// at returns an item for reading. The pointer is good until the next edit.
func (s *slab[T]) at(i slot) *T { return &s.pages[i/pageLen].items[i%pageLen] }

// edit returns an item for writing. The pointer is good until the next freeze.
func (s *slab[T]) edit(i slot) *T {
	p := s.pages[i/pageLen]
	if p.born != s.generation && s.readers.Load() > 0 {
		p = &page[T]{items: p.items, born: s.generation}
		s.pages[i/pageLen] = p
	}
	return &p.items[i%pageLen]
}

func (s *slab[T]) add(item T) slot {
	i := s.used
	if n := len(s.free); n > 0 {
		i, s.free = s.free[n-1], s.free[:n-1]
	} else {
		if i%pageLen == 0 {
			s.pages = append(s.pages, &page[T]{born: s.generation})
		}
		s.used++
	}
	*s.edit(i) = item
	return i
}

func (s *slab[T]) remove(i slot) {
	var zero T
	*s.edit(i) = zero
	s.free = append(s.free, i)
}

// frozen is a slab's content at one moment, safe to read from any goroutine until it is released.
type frozen[T any] struct {
	pages   []*page[T]
	readers *atomic.Int32
}

func (s *slab[T]) freeze() frozen[T] {
	s.generation++
	s.readers.Add(1)
	return frozen[T]{slices.Clone(s.pages), &s.readers}
}

func (f *frozen[T]) release() {
	if f.readers != nil {
		f.readers.Add(-1)
	}
	*f = frozen[T]{}
}

// all yields every slot, free ones too.
func (f *frozen[T]) all() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, p := range f.pages {
			for i := range p.items {
				if !yield(&p.items[i]) {
					return
				}
			}
		}
	}
}
