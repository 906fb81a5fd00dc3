package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/network/endpoint"
	"github.com/tallowmere/ferry/internal/network/location"
)

// A fate is what becomes of one swap.
type fate string

const (
	answered   fate = "answered"
	lost       fate = "lost"
	unanswered fate = "unanswered" // it lands at once
	delayed    fate = "delayed"    // it lands just after the next read
	late       fate = "late"       // it lands after everything else
	tooLate    fate = "late, past the deadline"
)

// A slowLedger holds one record, and gives the first swaps their fates.
type slowLedger struct {
	entry             ledger.Entry
	fates             []fate
	afterRead, atLast []func() // the swaps in flight
	expire            func()
}

func (l *slowLedger) VM(context.Context, string) (ledger.Entry, error) {
	defer landAll(l.afterRead)
	return l.entry, nil
}

func landAll(swaps []func()) {
	for _, land := range swaps {
		land()
	}
}

func (l *slowLedger) Host(context.Context, string) (fleet.Host, error) { return fleet.Host{}, nil }

func (l *slowLedger) Swap(_ context.Context, old ledger.Entry, next fleet.VM) (ledger.Entry, bool, error) {
	land := func() {
		if l.entry == old {
			l.entry.VM = next
		}
	}
	fate := answered
	if len(l.fates) > 0 {
		fate, l.fates = l.fates[0], l.fates[1:]
	}
	switch fate {
	case answered:
		land()
		return l.entry, l.entry.VM == next, nil
	case unanswered:
		land()
	case delayed:
		l.afterRead = append(l.afterRead, land)
	case tooLate:
		l.expire()
		fallthrough
	case late:
		l.atLast = append(l.atLast, land)
	}
	return ledger.Entry{}, false, ledger.ErrUnavailable
}

type noKernel struct{}

func (noKernel) Install(location.Route) error      { return nil }
func (noKernel) Routes() ([]location.Route, error) { return nil, nil }

// moveFrom is a move of a VM that runs on host A, as the ledger has it.
func moveFrom(t *testing.T, l *slowLedger) *outgoing {
	host := fleet.Host{Name: "A", Addr: netip.MustParseAddr("10.0.0.1")}
	routes, err := endpoint.New(endpoint.Config{Addr: host.Addr}, noKernel{})
	if err != nil {
		t.Fatal(err)
	}
	a := &agent{ctx: t.Context(), host: host, log: slog.New(slog.DiscardHandler), records: l, endpoint: routes, sent: new(recent[*outgoing])}
	agreed := label{Label: handover.Label{}.Agree(handover.Record(l.entry))}
	o := a.newResident(l.entry.VM.Spec, nil, nil, fleet.Running, agreed).newOutgoing(fleet.Move{ID: "m", From: "A", To: "B"})
	l.expire = func() { o.giveUp(errors.New("its deadline has passed")) }
	return o
}

// An abort that landed under a move that went ahead would run the VM twice, and an
// opening that landed after its move was given up would stay open for good.
func TestTheLedgerHasAMoveOpenJustIfItWentAhead(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // go.dev/issue/78156
	for _, story := range everyStory(4) {
		t.Run(fmt.Sprint(story), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				vm := fleet.VM{Spec: fleet.Spec{Name: "db"}, Host: "A", Sequence: 1, Incarnation: "now"}
				l := &slowLedger{entry: ledger.Entry{VM: vm, Exists: true, Incarnation: "now"}, fates: story}
				o := moveFrom(t, l)

				_, err := o.open()
				if err != nil {
					for o.abortInLedger(); !o.state().claimed; { // as live would
						o.claim(t.Context(), 0)
					}
				}
				landAll(append(l.afterRead, l.atLast...))
				if move := l.entry.VM.Move; move.UnderWay() != (err == nil) {
					t.Errorf("opening it gave %v, and the ledger has %+v", err, move)
				}
			})
		})
	}
}

func everyStory(swaps int) (stories [][]fate) {
	if swaps == 0 {
		return [][]fate{nil}
	}
	for _, rest := range everyStory(swaps - 1) {
		for _, first := range []fate{answered, lost, unanswered, delayed, late, tooLate} {
			stories = append(stories, append([]fate{first}, rest...))
		}
	}
	return stories
}
