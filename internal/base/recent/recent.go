// Package recent remembers answers for a moment, so that each piece of a long transfer need not ask again.
package recent

import (
	"sync"
	"time"
)

// For is the longest that a value is kept.
const For = time.Second

// Map is safe for concurrent use. Its zero value is empty.
type Map[K comparable, V any] struct{ values sync.Map }

// Load returns a key's value, if it has one.
func (m *Map[K, V]) Load(key K) (V, bool) {
	stored, _ := m.values.Load(key)
	value, ok := stored.(V)
	return value, ok
}

// Store gives a key a value, unless it has one.
func (m *Map[K, V]) Store(key K, value V) {
	if _, had := m.values.LoadOrStore(key, value); !had {
		time.AfterFunc(For, func() { m.Delete(key) })
	}
}

// Delete forgets a key early.
func (m *Map[K, V]) Delete(key K) { m.values.Delete(key) }
