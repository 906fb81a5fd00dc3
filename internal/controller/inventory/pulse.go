package inventory

import (
	"context"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file listens to the agents' heartbeats. Each beat says that its host is alive, and has a
// digest of the host's status. A host whose digest does not change is seldom polled. A host whose
// digest changes, or whose beat is late, is polled at once. Only a poll updates a Report.

// A pulse is the state of one host's heartbeats. It uses no lock, because a wait for a lock would
// look like a late beat.
type pulse struct {
	isHeard atomic.Bool // a goroutine listens for them
	beats   atomic.Bool // they are on time
	changed atomic.Bool // the host, or the record of one of its VMs, since the last poll began
	hangUp  atomic.Pointer[context.CancelFunc]
}

// end stops listening to a host that has been forgotten, or has a new address.
func (p *pulse) end() {
	if hangUp := p.hangUp.Load(); hangUp != nil {
		(*hangUp)()
	}
}

// pollInterval is how long after its last poll the host is due for another. The caller holds
// inv.mu.
func (poller *Poller) pollInterval(h *host) time.Duration {
	if !h.pulse.beats.Load() || h.pulse.changed.Load() {
		return pollEvery
	}
	return min(max(time.Duration(len(poller.inv.hosts))*time.Second/quietPollsPerSecond, pollEvery), longestPollInterval)
}

// listen follows a host's heartbeats until their stream ends. It returns at once if another call is
// already listening.
func (poller *Poller) listen(ctx context.Context, name string) {
	poller.inv.mu.RLock()
	h, interval := poller.inv.hosts[name], min(max(time.Duration(len(poller.inv.hosts))*time.Second/beatsPerSecond, shortestBeat), longestBeat)
	answers := h != nil && h.report.Answered()
	poller.inv.mu.RUnlock()
	agent, err := poller.inv.Agent(name)
	if err != nil || !answers || h.pulse.isHeard.Swap(true) {
		return
	}
	defer h.pulse.isHeard.Store(false)
	defer h.pulse.beats.Store(false)
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	stream, err := agent.Pulse(ctx, connect.NewRequest(&agentv1.PulseRequest{IntervalNs: int64(interval)}))
	if err != nil {
		return
	}
	defer stream.Close()
	h.pulse.hangUp.Store(&hangUp)
	overdue := time.AfterFunc(interval+lateBeat, func() { h.pulse.beats.Store(false) })
	defer overdue.Stop()

	var (
		last   time.Time
		digest uint64
	)
	for stream.Receive() {
		now, wasLate := time.Now(), !overdue.Reset(interval+lateBeat)
		if wasLate && !last.IsZero() && poller.hasRunSince(last) {
			go poller.reportGap(h, last.Add(interval), now)
		}
		if wasLate || last.IsZero() || stream.Msg().Digest != digest {
			h.pulse.changed.Store(true)
			h.pulse.beats.Store(true)
		}
		last, digest = now, stream.Msg().Digest
	}
}

// noteStalls records when this controller was frozen or had no processor, until ctx ends.
func (poller *Poller) noteStalls(ctx context.Context) {
	for last := time.Now(); wait.For(ctx, stallCheckInterval); last = time.Now() {
		if time.Since(last) > 2*stallCheckInterval {
			poller.stalledAt.Store(new(time.Now()))
		}
		poller.ranAt.Store(new(time.Now()))
	}
}

// hasRunSince reports whether this controller has run without a stall since t, so that a late beat
// cannot be the controller's own fault.
func (poller *Poller) hasRunSince(t time.Time) bool {
	ran, stalled := poller.ranAt.Load(), poller.stalledAt.Load()
	return ran != nil && time.Since(*ran) <= 2*stallCheckInterval && (stalled == nil || stalled.Before(t))
}
