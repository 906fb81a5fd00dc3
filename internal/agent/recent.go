package agent

import "sync"

// recent remembers something about the latest moves.
type recent[T any] struct {
	mu    sync.Mutex
	byID  map[string]T
	order []string
}

// remembered is many drains' worth of a host's 30 VMs. Forgetting is safe: the
// caller falls back on the ledger.
const remembered = 1024

// keep remembers v unless the move is known, and returns what is remembered.
func (r *recent[T]) keep(move string, v T) T {
	r.mu.Lock()
	defer r.mu.Unlock()
	if known, ok := r.byID[move]; ok {
		return known
	}
	if r.byID == nil {
		r.byID = map[string]T{}
	}
	if len(r.order) == remembered {
		delete(r.byID, r.order[0])
		r.order = r.order[1:]
	}
	r.byID[move], r.order = v, append(r.order, move)
	return v
}

func (r *recent[T]) find(move string) T {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.byID[move]
}
