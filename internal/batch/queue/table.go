package queue

import "iter"

// pageLen makes a page two lines of the cache. A task whose neighbours have all ended keeps that much to itself.
const pageLen = 16

// table is a map by task id. Ids come in runs, so with a page for each run the map itself is small enough to stay in the
// CPU's cache, where looking up a task was a sixth of the time under the scheduler's lock. The zero value is empty.
type table[V any] struct {
	pages map[TaskID]*[pageLen]*V
	count int
}

func (t *table[V]) len() int { return t.count }

// get returns nil for an id that has no value.
func (t *table[V]) get(id TaskID) *V {
	if page := t.pages[id/pageLen]; page != nil {
		return page[id%pageLen]
	}
	return nil
}

// add takes an id that has no value.
func (t *table[V]) add(id TaskID, v *V) {
	if t.pages == nil {
		t.pages = map[TaskID]*[pageLen]*V{}
	}
	page := t.pages[id/pageLen]
	if page == nil {
		page = new([pageLen]*V)
		t.pages[id/pageLen] = page
	}
	page[id%pageLen] = v
	t.count++
}

// remove takes an id that has a value.
func (t *table[V]) remove(id TaskID) {
	page := t.pages[id/pageLen]
	page[id%pageLen] = nil
	t.count--
	if *page == ([pageLen]*V{}) {
		delete(t.pages, id/pageLen)
	}
}

// values yields them in no order.
func (t *table[V]) values() iter.Seq[*V] {
	return func(yield func(*V) bool) {
		for _, page := range t.pages {
			for _, v := range page {
				if v != nil && !yield(v) {
					return
				}
			}
		}
	}
}
