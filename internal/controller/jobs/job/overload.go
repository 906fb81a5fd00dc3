package job

import (
	"cmp"
	"math"
	"time"
)

// A throttle limits how many moves are open while the fleet is overloaded.
//
// When the store, the network or the hosts are short of capacity, moves time out. Each move is
// retried, which takes more of that capacity. The throttle recognises overload, as opposed to a
// local fault, when many moves fail between many different hosts. It then halves the number of open
// moves, and lets that number grow again once the failures have stopped.
type throttle struct {
	limit int // zero for none

	// Of the present period.
	began                 time.Time
	failed, moved         int
	sources, destinations map[string]bool // of the moves that failed
}

func (t *throttle) noteFailure(from, to string) {
	if t.sources == nil {
		t.sources, t.destinations = map[string]bool{}, map[string]bool{}
	}
	t.failed++
	t.sources[from], t.destinations[to] = true, true
}

// review returns how many moves may be open. It calls countOpen only when it lowers the limit.
func (t *throttle) review(countOpen func() int, now time.Time) int {
	if now.Sub(t.began) >= throttlePeriod {
		switch isWidespread := min(len(t.sources), len(t.destinations)) >= widespreadHosts; {
		case isWidespread && t.failed > t.moved/movesPerFailure:
			t.limit = max(min(countOpen(), t.maxOpen())/2, minOpenMoves)
		case t.limit > maxThrottled:
			t.limit = 0
		default:
			t.limit += t.limit / 4
		}
		*t = throttle{limit: t.limit, began: now}
	}
	return t.maxOpen()
}

func (t *throttle) maxOpen() int { return cmp.Or(t.limit, math.MaxInt32) }
