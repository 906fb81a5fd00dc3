package pages

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/system/must"
)

// reconnect begins another attempt, on the copy that the last one left.
func (p *pair) reconnect(t *testing.T) {
	keys := keyed.NewKeys()
	sink := NewMemorySink(p.to.Memory())
	must.Do(t, sink.Reuse())
	p.connect(t, ReuseReceiver(sink, keys, usualChannels), keys)
}

func TestACopyOutlivesItsAttempt(t *testing.T) {
	const size = 32*fleet.MiB + 3*page
	p := join(t, standin(size, fleet.Workload{Fill: fleet.Fill{Zero: 0.3}, Dirty: fleet.Dirty{Rate: fleet.MBps, WorkingSet: 0.05}}))
	must.Do(t, p.sender.Cold(t.Context(), func() {}))
	must.Do(t, p.sender.WaitAcked(0))
	for index := range 100 { // between two attempts, anything may happen to either memory
		must.Get(p.to.Memory().File.WriteAt(pageOf(byte(index)), int64(1000+index)*page))
		must.Get(p.from.Memory().File.WriteAt(pageOf(byte(index%2)), int64(5000+index)*page))
	}

	p.reconnect(t)
	must.Do(t, p.sender.Rejoin(t.Context()))
	must.Do(t, p.sender.Compare(p.from.Memory().Whole()))
	must.Do(t, p.sender.CatchUp(t.Context()))
	p.finish(t)
	if sent := p.sender.Sent(); sent > size/4 {
		t.Errorf("the second attempt sent %v", sent)
	}
}

func TestAReusedCopyCannotRunUnlessItWasCompared(t *testing.T) {
	p := join(t, standin(4*fleet.MiB, fleet.Workload{Fill: fleet.Fill{Zero: 1}}))
	must.Get(p.to.Memory().File.WriteAt(pageOf(7), 500*page))
	p.reconnect(t)
	must.Do(t, p.sender.Cold(t.Context(), func() {}))
	if _, err := p.receiver.Seal(p.sender.Passes()); err == nil {
		t.Error("a page that nobody has read was taken for zeros")
	}
}
