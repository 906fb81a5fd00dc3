// Package recent remembers something about each of a host's latest moves.
//
// It forgets the oldest, so its callers must be able to fall back on the ledger.
package recent

import "sync"

// remembered is many drains' worth of a host's 30 VMs.
const remembered = 1024

// Moves maps the ids of the latest moves to values. The zero Moves is empty, and
// is safe for concurrent use.
type Moves[T any] struct {
	mu    sync.Mutex
	byID  map[string]T
	order []string
}

// Keep remembers v unless the move is known, and returns what is remembered.
func (m *Moves[T]) Keep(id string, v T) T {
	m.mu.Lock()
	defer m.mu.Unlock()
	if known, ok := m.byID[id]; ok {
		return known
	}
	if m.byID == nil {
		m.byID = map[string]T{}
	}
	if len(m.order) == remembered {
		delete(m.byID, m.order[0])
		m.order = m.order[1:]
	}
	m.byID[id], m.order = v, append(m.order, id)
	return v
}

// Find returns what is remembered of a move, or the zero T.
func (m *Moves[T]) Find(id string) T {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.byID[id]
}
