package pages

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A hypervisor may write to the guest's memory as it loads the device state: KVM rewrites the
// guest's clock records. If that pause is then called off, the destination finds those pages, and
// the source sends them again.

// maxRewritten pages fit in one message. KVM writes about two for each vCPU.
const maxRewritten = 1024

// FindRewritten reads the whole of a sealed memory, and returns the pages that no longer hold what
// was stored. The digest then covers what they do hold, so it matches the source's only after
// SendAgain has had them replaced.
func (r *Receiver) FindRewritten(ctx context.Context, region memory.Region) ([]uint32, error) {
	found := make([][]uint32, Channels(region.Size, 0))
	group, ctx := errgroup.WithContext(ctx)
	for thread := range found {
		group.Go(func() error {
			var bulk priority.Bulk
			bulk.Begin()
			defer bulk.End()
			check, stored := r.memory.keys.Check.Hasher(), r.memory.digest
			compare := func(index int, hash uint64) {
				if hash != stored.hashes[index] {
					found[thread] = append(found[thread], uint32(index))
					stored.set([]uint32{uint32(index)}, []uint64{hash})
				}
			}
			for stripe := range stripes(region.Pages(), thread, len(found)) {
				if err := cmp.Or(ctx.Err(), hashPages(check, region.ReadCopies, stripe, compare)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	rewritten := slices.Concat(found...)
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
		if int(index) < s.region.Pages() {
			s.digest.set([]uint32{index}, []uint64{unknown})
			s.deferred.add([]memory.Span{{First: int(index), End: int(index) + 1}})
		}
	}
	for _, c := range s.channels {
		c.startCache(fleet.Bytes(len(c.cache))) // a delta would be applied to the wrong version
	}
}
