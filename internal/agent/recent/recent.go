// Package recent keeps a value for each of a host's moves that is under way or has ended lately.
//
// Older moves are evicted, so a caller must be able to fall back on the ledger.
package recent

import (
	"slices"
	"sync"
)

// remembered is many drains' worth of a host's 30 VMs.
const remembered = 1024

// Moves maps the ids of moves to values. The zero Moves is empty, and is safe for
// concurrent use.
type Moves[T any] struct {
	mu    sync.Mutex
	byID  map[string]T
	ended []string // the oldest first
}

// Begin remembers v unless the move is known, and returns what is remembered. The move
// cannot be forgotten before End.
func (m *Moves[T]) Begin(id string, v T) T {
	m.mu.Lock()
	defer m.mu.Unlock()
	if known, ok := m.byID[id]; ok {
		return known
	}
	if m.byID == nil {
		m.byID = map[string]T{}
	}
	m.byID[id] = v
	return v
}

// End lets a move be forgotten, once many others have ended after it.
func (m *Moves[T]) End(id string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ended = append(m.ended, id)
	if len(m.ended) > remembered {
		delete(m.byID, m.ended[0])
		m.ended = m.ended[1:]
	}
}

// Find returns what is remembered of a move, or the zero T.
func (m *Moves[T]) Find(id string) T {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.byID[id]
}

// Latest returns the ids of the last n moves that have ended, or of as many as there are.
func (m *Moves[T]) Latest(n int) []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.ended[max(len(m.ended)-n, 0):])
}
