package source

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A faultCounter is what a faultPacer needs of a memory.Tracker.
type faultCounter interface {
	Dirtied() (fleet.Bytes, error)
	EachThread(func(id string, faults int64, ran time.Duration))
}

// A faultPacer is the memory.Pacer of a move. It keeps the VM's tracking within a precopy.FaultBudget.
// A nil one, as of a modelled VM, counts nothing.
type faultPacer struct {
	ctx     context.Context
	giveUp  context.CancelCauseFunc
	counter faultCounter
	policy  func() fleet.Policy
	began   time.Time

	vmPaused atomic.Bool // so it meets no faults, and must not wait

	mu        sync.Mutex
	budget    precopy.FaultBudget
	countedAt time.Duration
	noted     fleet.Bytes // what the VM had dirtied when its threads were last counted
	restedAt  time.Time   // when a pass last had to wait for the VM's sake
}

func newFaultPacer(ctx context.Context, giveUp context.CancelCauseFunc, counter faultCounter, policy func() fleet.Policy) *faultPacer {
	p := &faultPacer{ctx: ctx, giveUp: giveUp, counter: counter, policy: policy, began: time.Now()}
	p.noted, _ = counter.Dirtied() // a hypervisor that has gone fails the first pass
	p.noteThreads(0)
	return p
}

// Await gives the move up if the VM goes on losing too much although no page is protected.
func (p *faultPacer) Await() {
	if p.vmPaused.Load() {
		return
	}
	for rests := 0; !p.mayProtect() && wait.For(p.ctx, countFaultsEvery); rests++ {
		if rests > int(longestFaultRest/countFaultsEvery) {
			p.giveUp(p.tooSlow())
		}
	}
}

// Protected is that of memory.Pacer.
func (p *faultPacer) Protected(pages int) {
	if pages > 0 && !p.vmPaused.Load() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.budget.Protected(pages)
	}
}

func (p *faultPacer) mayProtect() bool {
	policy := p.policy()
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Since(p.began)
	counted := p.count(now, policy)
	may := p.budget.MayProtect(now, policy)
	if counted && !may {
		p.restedAt = time.Now()
	}
	return may
}

// count brings the budget up to date, unless it is so nearly.
func (p *faultPacer) count(now time.Duration, policy fleet.Policy) (counted bool) {
	if now-p.countedAt < countFaultsEvery {
		return false
	}
	p.countedAt = now
	p.budget.Counted()
	if dirtied, err := p.counter.Dirtied(); err == nil && precopy.WorthNoting(int64((dirtied-p.noted)/fleet.PageSize), policy) {
		p.noted = dirtied
		p.noteThreads(now)
	}
	return true
}

func (p *faultPacer) noteThreads(now time.Duration) {
	threads := map[string]precopy.ThreadUse{}
	p.counter.EachThread(func(id string, faults int64, ran time.Duration) {
		threads[id] = precopy.ThreadUse{Faults: faults, Ran: ran}
	})
	p.budget.Note(now, threads)
}

// lost is the share of the last second that the VM has lost to faults.
func (p *faultPacer) lost() float64 {
	if p == nil {
		return 0
	}
	policy := p.policy()
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Since(p.began)
	p.count(now, policy)
	return p.budget.Lost(now)
}

// noteStalls takes the share of its time for which the VM is stalled from now on.
func (p *faultPacer) noteStalls(share float64) {
	if p != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.budget.Stall(time.Since(p.began), share)
	}
}

// notePause lets the last pass run at full speed, until resumed is called.
func (p *faultPacer) notePause() (resumed func()) {
	if p == nil {
		return func() {}
	}
	p.vmPaused.Store(true)
	return func() { p.vmPaused.Store(false) }
}

// blame replaces the reason why the passes do not shrink, if they have lately had to wait.
func (p *faultPacer) blame(reason error) error {
	if p == nil {
		return reason
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.restedAt) < longestFaultRest {
		return p.tooSlow()
	}
	return reason
}

func (p *faultPacer) tooSlow() error {
	return fmt.Errorf("the VM has no time to spare, and tracking its writes fast enough would slow it by more than its max_slowdown of %g; "+
		"move it when it is less busy, or raise max_slowdown", p.policy().MaxSlowdown)
}
