package inventory

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/ledger"
)

// TakeOverClock sets a term's clock by the time that the hosts have kept, if some agree on it. For
// the rest of the term, each host is told the time whenever it is asked for its report.
func (inv *Inventory) TakeOverClock(term context.Context) {
	ctx, cancel := context.WithTimeout(term, clockTimeout)
	defer cancel()
	hosts := slices.DeleteFunc(inv.Hosts(""), func(h Host) bool { return !h.HasAgent() || h.Down })
	rounds := (len(hosts) + clockWitnesses - 1) / clockWitnesses
	var heard []time.Duration
	for round := 0; round < rounds && ctx.Err() == nil; round++ {
		answers := make(chan *time.Duration, clockWitnesses)
		asked := 0
		for i := round; i < len(hosts); i += rounds { // far apart, so that they are in different racks
			asked++
			go func() { answers <- inv.askTime(ctx, hosts[i].Name) }()
		}
		for awaited := asked - 1; awaited >= 0; awaited-- {
			if answer := <-answers; answer != nil {
				heard = append(heard, *answer)
			}
			if ahead, agreed := agreedTime(heard, awaited); agreed {
				ledger.SetClock(term, ahead)
				cancel()
				break
			}
		}
	}
	inv.mu.Lock()
	defer inv.mu.Unlock()
	inv.clockTerm = term
}

// askTime returns how far a host has the ledger's clock ahead of this machine's, or nil.
func (inv *Inventory) askTime(ctx context.Context, name string) *time.Duration {
	agent, err := inv.Agent(name)
	if err != nil {
		return nil
	}
	response, err := agent.Status(ctx, connect.NewRequest(&agentv1.StatusRequest{}))
	if err != nil || response.Msg.LedgerTimeNs == 0 {
		return nil
	}
	return new(time.Until(time.Unix(0, response.Msg.LedgerTimeNs)))
}

// agreedTime finds an answer on which two hosts or more agree, and which the others cannot outvote
// even with those that are awaited. So no one host can shift a deadline.
func agreedTime(heard []time.Duration, awaited int) (ahead time.Duration, agreed bool) {
	sorted := slices.Sorted(slices.Values(heard))
	needed := max(2, (len(heard)+awaited)/2+1)
	for i := 0; i+needed <= len(sorted); i++ {
		if sorted[i+needed-1]-sorted[i] <= clockAgreement {
			return sorted[i+needed/2], true
		}
	}
	return 0, false
}

// ledgerTime is zero unless this controller leads, and has taken over the clock.
func (inv *Inventory) ledgerTime() int64 {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	if inv.clockTerm == nil || inv.clockTerm.Err() != nil {
		return 0
	}
	return time.Now().Add(ledger.Ahead(inv.clockTerm)).UnixNano()
}
