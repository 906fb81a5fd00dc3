package power

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// The ledger has a document for each goal that is being pursued, and for each VM's last reboot that
// succeeded. Each prefix is followed by the VM's name, and is shared with the last release's leaders.
const (
	goalPrefix     = "rebooting/"
	rebootedPrefix = "rebooted/"
)

// A goalBook has the goals that are being pursued, and keeps each VM's latest in the ledger. It is
// safe for concurrent use.
type goalBook struct {
	writes *wait.Batcher[ledger.Document] // in order, so the last write of a key wins

	mu       sync.Mutex
	pursuits map[string][]*pursuit // by VM, oldest first
}

func newGoalBook(term context.Context, store *ledger.Client) *goalBook {
	write := func(documents []ledger.Document) error {
		latest := map[string]ledger.Document{}
		for _, document := range documents {
			latest[document.Key] = document
		}
		byKey := func(a, b ledger.Document) int { return cmp.Compare(a.Key, b.Key) }
		return store.PutAllDocuments(term, slices.SortedFunc(maps.Values(latest), byKey))
	}
	return &goalBook{writes: wait.NewBatcher(term, write), pursuits: map[string][]*pursuit{}}
}

// add registers a pursuit, and returns the pursuits that must end before it begins.
//
// A reboot waits for another reboot. Any boot waits for a stop or a boot that an earlier leader has
// left unfinished. All other pursuits run concurrently, and are ordered by their compare-and-swaps
// of the VM's record.
func (b *goalBook) add(p *pursuit) (first []*pursuit) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, other := range b.pursuits[p.order.VM] {
		if reboots := other.order.IsReboot(); reboots && p.order.IsReboot() || !reboots && other.resumed && p.order.Boots() {
			first = append(first, other)
		}
	}
	b.pursuits[p.order.VM] = append(b.pursuits[p.order.VM], p)
	return first
}

func (b *goalBook) pursuitsOf(vm string) []*pursuit {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.pursuits[vm])
}

// awaitEnds waits until the pursuits have ended, and returns the last pursuit's error. It stops
// waiting when ctx ends.
func awaitEnds(ctx context.Context, pursuits []*pursuit) (last error) {
	for _, p := range pursuits {
		select {
		case <-p.ended:
			last = p.err
		case <-ctx.Done():
		}
	}
	return last
}

// store begins to write a pursuit's goal. It returns nil if the goal has been called off.
func (b *goalBook) store(p *pursuit) *wait.Batch {
	b.mu.Lock()
	defer b.mu.Unlock()
	if p.calledOff.Load() {
		return nil
	}
	p.document = p.goal.Encode()
	return b.write(p.goal.VM)
}

// write begins to store the latest of a VM's goals that still stand, or none. The caller holds mu.
func (b *goalBook) write(name string) *wait.Batch {
	latest := ledger.Document{Key: goalPrefix + name}
	for _, p := range b.pursuits[name] {
		if p.document != nil && !p.calledOff.Load() {
			latest.Value = p.document
		}
	}
	return b.writes.Add(latest)
}

// callOff cancels the goals that would boot a VM, except the first boot of a new VM. It returns
// their pursuits, which may be booting the VM already. stop is the calling pursuit, or nil. Its own
// goal has been reached, and is removed from the ledger.
func (b *goalBook) callOff(name string, stop *pursuit) (off []*pursuit, stored *wait.Batch) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, p := range b.pursuits[name] {
		if p == stop {
			p.document = nil
		} else if p.order.Boots() && (p.order.Kind != lifecycle.Create || p.resumed) {
			p.calledOff.Store(true)
			off = append(off, p)
		}
	}
	return off, b.write(name)
}

// leave removes a pursuit and its goal.
func (b *goalBook) leave(term context.Context, p *pursuit) error {
	name := p.order.VM
	var writes []*wait.Batch
	b.mu.Lock()
	if p.begun && p.err == nil && p.goal.IsReboot() {
		writes = append(writes, b.writes.Add(ledger.Document{Key: rebootedPrefix + name, Value: p.goal.Encode()}))
	}
	if p.document != nil {
		p.document = nil
		writes = append(writes, b.write(name))
	}
	b.mu.Unlock()
	err := awaitAll(term, writes...)

	b.mu.Lock()
	defer b.mu.Unlock()
	if b.pursuits[name] = slices.DeleteFunc(b.pursuits[name], func(other *pursuit) bool { return other == p }); len(b.pursuits[name]) == 0 {
		delete(b.pursuits, name)
	}
	close(p.ended)
	return err
}

func awaitAll(ctx context.Context, writes ...*wait.Batch) error {
	for _, write := range writes {
		if err := write.Wait(ctx); err != nil {
			return err
		}
	}
	return nil
}

// carryPendingBootPastFailure keeps a VM on the evacuations' lists after a failed boot has raised its sequence. It goes by
// the sequence in the goal, which was stored before that boot, so any leader can do it.
func (d *Driver) carryPendingBootPastFailure(ctx context.Context, p *pursuit) error {
	if p.goal.Kind == lifecycle.Evacuate || p.vm.Name == "" {
		return nil // an evacuation notes all its failures at once, and a VM that is gone is owed nothing
	}
	ordered := p.vm.VM
	ordered.MAC, ordered.Sequence = p.goal.MAC, p.goal.Sequence
	return d.owner.CarryPendingBoot(ctx, ordered, p.vm.VM)
}
