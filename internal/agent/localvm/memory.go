package localvm

import (
	"context"
	"fmt"

	"github.com/prometheus/procfs"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/cgroup"
)

// The memory that a host offers is an operator's word. The host may have less, or other programs may
// have taken some, and a copy that is filled all the same would have the kernel kill something. So a
// staged copy also needs what its VM really uses to be free, besides what other staged copies are still to take.

// availableMemory is what the kernel could give to copies without swapping, within their cgroup's limit.
// It is endless if the kernel does not say.
func availableMemory() fleet.Bytes {
	const endless = 1 << 62
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return endless
	}
	info, err := proc.Meminfo()
	if err != nil || info.MemAvailableBytes == nil {
		return endless
	}
	return min(fleet.Bytes(*info.MemAvailableBytes), fleet.Bytes(cgroup.DetachedRoom()))
}

// expect notes that the copy for which room is reserved will grow from holds to inUse. It fails if the
// host lacks the memory for that, once spares and the copies that are on their way out have freed theirs.
func (r *room) expect(ctx context.Context, vm string, holds, inUse fleet.Bytes) error {
	for {
		r.mu.Lock()
		temporary, lack := r.tryExpect(vm, holds, inUse)
		changed := r.changed.Next()
		r.mu.Unlock()
		if lack == nil || !temporary {
			return lack
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return lack
		}
	}
}

// tryExpect needs the lock.
func (r *room) tryExpect(vm string, holds, inUse fleet.Bytes) (temporary bool, lack error) {
	var promised fleet.Bytes
	for _, other := range r.reservations {
		promised += other.stillToCome()
		temporary = temporary || other.copy != nil && other.copy.State().Gate == fleet.Released
	}
	free := max(r.available()-promised-keptFree, 0)
	if inUse-holds <= free {
		r.reservations[vm].expected = inUse
		return false, nil
	}
	if r.freeing == 0 && len(r.spares) > 0 {
		r.evict(r.spares[0])
	}
	return temporary || r.freeing > 0, fmt.Errorf("%s uses %v, and the host really has only %v to spare, whatever it offers; "+
		"free some memory there, or lower its agent's --memory", vm, inUse, free)
}

// ExpectTwice is for a staged domain that is copied ahead, and whose QEMU will take all its memory as it starts.
// It takes what Stage was told that the VM uses.
func (c *Copy) ExpectTwice(ctx context.Context, inUse fleet.Bytes) error {
	ctx, cancel := context.WithTimeout(ctx, roomTimeout)
	defer cancel()
	inUse = min(max(inUse, 0), c.spec.Memory)
	if err := c.room.expect(ctx, c.spec.Name, inUse, inUse+c.spec.Memory); err != nil {
		return fmt.Errorf("a domain with huge pages or locked memory is held twice if it is copied ahead, so %w", err)
	}
	return nil
}

// stillToCome is how much more memory a staged copy will take, with its notes.
func (held *reservation) stillToCome() fleet.Bytes {
	switch c := held.copy; {
	case c == nil:
		return held.expected + overheadOfNotes(held.spec)
	case c.State().Gate != fleet.Staged:
		return 0
	default:
		return max(held.expected-c.holder.OrdinaryMemory(), 0) + overheadOfNotes(held.spec)
	}
}

// InUse is how much of a destination's available memory the VM will need, given a profile's NonZero or zero.
func (c *Copy) InUse(nonZero fleet.Bytes) fleet.Bytes {
	holds := c.holder.OrdinaryMemory()
	if nonZero > 0 { // pages of zeros stay holes there
		return min(holds, nonZero)
	}
	return holds
}
