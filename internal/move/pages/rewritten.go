package pages

import (
	"context"
	"fmt"
	"sync"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A hypervisor may write to the guest's memory as it loads the device state: KVM rewrites the
// guest's clock records. If that pause is then called off, the destination finds those pages, and
// the source sends them again.

// maxRewritten pages fit in one message. KVM writes about two for each vCPU.
const maxRewritten = 1024

// FindRewritten reads the whole of a sealed memory, and returns the pages that have changed since
// they were stored. It updates the digest to match, so the digest equals the source's only after
// the source has sent those pages again: see Sender.SendAgain.
func (r *Receiver) FindRewritten(ctx context.Context) (rewritten []uint32, err error) {
	var listing sync.Mutex
	sink, stored := r.staged.sink, r.staged.digest
	threads := Channels(fleet.Bytes(sink.Pages())*page, 0)
	err = sweep(ctx, []memory.Span{{End: sink.Pages()}}, r.staged.keys.Check, threads, false, func(check *keyed.Hasher, piece memory.Span) error {
		return hashPages(check, sink, piece, func(index int, hash uint64) {
			if hash != stored.get(uint32(index)) {
				stored.setOne(index, hash)
				listing.Lock()
				defer listing.Unlock()
				rewritten = append(rewritten, uint32(index))
			}
		})
	})
	if len(rewritten) > maxRewritten {
		return nil, fmt.Errorf("the hypervisor changed %d pages of the VM's memory as it loaded the device state", len(rewritten))
	}
	return rewritten, err
}

// SendAgain has the next pass send pages whose contents on the destination are not known. It must
// not be called during a pass. It ignores a page outside the memory.
func (s *Sender) SendAgain(rewritten []uint32) {
	if len(rewritten) == 0 {
		return
	}
	const unknown = 1 // any hash but that of zeros, so that a page of zeros is sent too
	for _, index := range rewritten {
		if int(index) < s.whole.End {
			s.digest.setOne(int(index), unknown)
			s.deferred.add(onePage(int(index)))
		}
	}
	for _, c := range s.channels {
		c.startCache(fleet.Bytes(len(c.cache))) // a delta would be applied to the wrong version
	}
}
