package source

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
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

// noNetwork stands where the kernel would: opening a move sends no packet.
type noNetwork struct {
	localvm.Network
	localvm.Port
}

func (n noNetwork) Attach(string, fleet.NIC) (localvm.Port, error) { return n, nil }
func (noNetwork) Deliver() error                                   { return nil }
func (noNetwork) Allow(fleet.Addrs) error                          { return nil }
func (noNetwork) InterfaceRemoved() bool                           { return false }
func (noNetwork) Advertise(location.Route) error                   { return nil }
func (noNetwork) Highest(location.Key) (r location.Route, ok bool) { return r, false }
func (noNetwork) Learn(location.Route) error                       { return nil }
func (noNetwork) AwaitWhole(context.Context) error                 { return nil }
func (noNetwork) Withdraw(location.Key)                            {}

// moveFrom is a move of a VM that runs on host A, as the ledger has it. The VM is
// External, which needs no keeper and opens its move like any other.
func moveFrom(t *testing.T, l *slowLedger) *Outbound {
	records := localvm.Records{Ledger: l}
	host := localvm.NewHost(t.Context(), localvm.Config{
		Self: fleet.Host{Name: "A"}, Records: records, Network: noNetwork{}, Routes: noNetwork{}, ExternalsDir: t.TempDir(),
		Log: slog.New(slog.DiscardHandler), Agreed: func(*localvm.Copy, fleet.Move) {}, Observe: func(trace.Event) {},
	})
	must.Do(t, host.Boot(t.Context(), "db"))
	m := NewSender(t.Context(), Config{Self: "A", FindHost: records.Host}).newMove(must.Get(host.Find("db")), Order{ID: "m", To: "B", Permit: fleet.Permit{Serial: 1, Host: "A", MoveID: "m", To: "B"}})
	l.expire = func() { m.giveUp(errors.New("the move's deadline has passed")) }
	return m
}

// An abort that landed under a move that went ahead would run the VM twice, and an
// opening that landed after its move was given up would stay open for good.
func TestTheLedgerHasAMoveOpenJustIfItWentAhead(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // go.dev/issue/78156
	for _, story := range everyStory(4) {
		t.Run(fmt.Sprint(story), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				vm := fleet.VM{Spec: fleet.Spec{Name: "db", Hypervisor: fleet.External}, Host: "A", Sequence: 1, Incarnation: "now"}
				l := &slowLedger{entry: ledger.Entry{VM: vm, Exists: true, Incarnation: "now"}, fates: story}
				m := moveFrom(t, l)

				err := m.vm.Do(t.Context(), func() error {
					_, err := m.openInLedger()
					for err != nil && !abortedInLedger(t, m) { // as the copy's goroutine would
					}
					return err
				})
				landAll(append(l.afterRead, l.atLast...))
				if move := l.entry.VM.Move; move.UnderWay() != (err == nil) {
					t.Errorf("opening it gave %v, and the ledger has %+v", err, move)
				}
			})
		})
	}
}

func abortedInLedger(t *testing.T, m *Outbound) bool {
	m.vm.AbortMove(t.Context())
	return m.vm.State().Claimed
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

func (*slowLedger) HearRevocation(context.Context, pki.Peer) error { return nil }

func (noNetwork) Watch(int) func(context.Context) fleet.Frames {
	return func(context.Context) fleet.Frames { return fleet.Frames{} }
}
