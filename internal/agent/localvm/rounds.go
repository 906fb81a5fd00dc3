package localvm

import (
	"errors"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/system/wait"
)

// claimRounds keeps a host's routine claims in step, so that the ledger's client can put them
// all in one call. While the store does not answer, the host backs off as a whole.
type claimRounds struct {
	mu        sync.Mutex
	starts    chan struct{} // of the next round; nil if no copy has asked for one
	storeAway bool          // at the latest claim
	backoff   wait.Backoff
}

func newClaimRounds() *claimRounds {
	return &claimRounds{backoff: wait.Backoff{First: StoreRetryInterval, Last: lastClaimRetry}}
}

// next returns a channel that is closed when the next round starts.
func (r *claimRounds) next() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.starts == nil {
		delay := claimRoundDelay
		if r.storeAway {
			delay = r.backoff.Next()
		}
		r.starts = make(chan struct{})
		time.AfterFunc(delay, r.start)
	}
	return r.starts
}

func (r *claimRounds) start() {
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.starts)
	r.starts = nil
}

// noteResult takes in how a claim has ended, and reports whether the store was away.
func (r *claimRounds) noteResult(err error) (storeAway bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.storeAway = errors.Is(err, ErrStoreUnavailable)
	if !r.storeAway {
		r.backoff.Reset()
	}
	return r.storeAway
}
