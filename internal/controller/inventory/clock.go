package inventory

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/ledger"
)

// Clock is the part of the inventory that learns the ledger's time from the hosts.
type Clock struct {
	inv *Inventory

	clockTerm context.Context // the last term whose clock has been set
}

// A Reading is one host's answer about the ledger's time. The host read its clock at some instant
// between the question and the answer, and either may have been held up for seconds.
type Reading struct {
	ns              int64 // zero if the host had no time
	asked, answered time.Time
}

// atLeast returns the least that the host's clock can read now, or zero if the host had no time.
func (r Reading) atLeast() int64 {
	if r.ns == 0 {
		return 0
	}
	return r.ns + int64(time.Since(r.answered))
}

// ahead returns how far the host's clock is ahead of this machine's. Of the values that fit the
// reading, it is the one nearest to the guess.
func (r Reading) ahead(guess time.Duration) time.Duration {
	least := time.Until(time.Unix(0, r.atLeast()))
	return min(max(guess, least), least+r.answered.Sub(r.asked))
}

// A Testimony is what the hosts have said of the ledger's time.
type Testimony struct {
	Hosts  int  // how many answered, if only that they do not know it
	Agreed bool // on Ahead
	Ahead  time.Duration

	BearsOutGuess bool // only one host answers, and it has the time that the leader has guessed
}

// Suffices reports whether a leader may adopt a clock by it.
func (t Testimony) Suffices() bool { return t.Hosts >= 2 || t.BearsOutGuess }

// TakeOverClock sets a term's clock by the time that the hosts have kept. If no two of them answer
// at once, the term goes by a guess until its runner has called AskTimeAgain and AdoptClock.
func (c *Clock) TakeOverClock(term context.Context) {
	hosts := slices.DeleteFunc(c.inv.Hosts(""), func(h Host) bool { return !h.HasAgent() || h.Down })
	if said := c.askTime(term, hosts, clockTimeout); said.Suffices() {
		c.AdoptClock(term, said)
	}
}

// AskTimeAgain asks the hosts that have answered their polls, if there are two. One alone can
// only bear out the leader's guess. That lets its move finish, whose destination the leader need not reach.
func (c *Clock) AskTimeAgain(term context.Context) Testimony {
	hosts := slices.DeleteFunc(c.inv.Hosts(""), func(h Host) bool { return !h.Report.Answered() })
	switch len(hosts) {
	case 0:
		return Testimony{}
	case 1:
		clock, guess := hosts[0].Report.Clock, ledger.Ahead(term)
		return Testimony{Hosts: 1, BearsOutGuess: clock.ns != 0 && (clock.ahead(guess)-guess).Abs() <= clockAgreement}
	}
	return c.askTime(term, hosts, statusTimeout)
}

// AdoptClock corrects the term's clock if the hosts have agreed. For the rest of the term, each
// host is told the time whenever it is asked for its report.
func (c *Clock) AdoptClock(term context.Context, said Testimony) {
	if !said.Agreed {
		said.Ahead = ledger.Ahead(term)
	}
	ledger.SetClock(term, said.Ahead)
	c.inv.mu.Lock()
	defer c.inv.mu.Unlock()
	c.clockTerm = term
}

// HasClock reports whether this controller leads, and has adopted a clock.
func (c *Clock) HasClock() bool { return c.ledgerTime() != 0 }

func (c *Clock) askTime(ctx context.Context, hosts []Host, timeout time.Duration) (said Testimony) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	rounds := (len(hosts) + clockWitnesses - 1) / clockWitnesses
	var heard []time.Duration
	for round := 0; round < rounds && ctx.Err() == nil; round++ {
		answers := make(chan *Reading, clockWitnesses)
		asked := 0
		for i := round; i < len(hosts); i += rounds { // far apart, so that they are in different racks
			asked++
			go func() { answers <- c.readClock(ctx, hosts[i].Name) }()
		}
		for awaited := asked - 1; awaited >= 0; awaited-- {
			answer := <-answers
			if answer != nil {
				said.Hosts++
			}
			if answer != nil && answer.ns != 0 {
				heard = append(heard, answer.ahead(ledger.Ahead(ctx)))
			}
			if said.Ahead, said.Agreed = agreedTime(heard, awaited); said.Agreed {
				return said
			}
		}
	}
	return said
}

// readClock returns nil if the host does not answer.
func (c *Clock) readClock(ctx context.Context, name string) *Reading {
	agent, err := c.inv.Agent(name)
	if err != nil {
		return nil
	}
	asked := time.Now()
	response, err := agent.Status(ctx, connect.NewRequest(&agentv1.StatusRequest{}))
	if err != nil {
		return nil
	}
	return &Reading{response.Msg.LedgerTimeNs, asked, time.Now()}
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

// ledgerTime is zero unless this controller leads, and has adopted a clock.
func (c *Clock) ledgerTime() int64 {
	c.inv.mu.RLock()
	defer c.inv.mu.RUnlock()
	if c.clockTerm == nil || c.clockTerm.Err() != nil {
		return 0
	}
	return time.Now().Add(ledger.Ahead(c.clockTerm)).UnixNano()
}
