package source

import (
	"context"
	"iter"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A rollingVM writes the next hundredth of its memory before each scan. Every page then
// stays clean for long, so only the budget and the rate keep it from being resent.
type rollingVM struct {
	scans    int
	deferred map[int]bool
	sent     fleet.Bytes
}

const (
	rollingPages  = 2000
	rollingMemory = rollingPages * fleet.PageSize
)

func (vm *rollingVM) Defer(_ memory.Span, runs []memory.Span) ([]memory.Span, error) {
	first := vm.scans % 100 * rollingPages / 100
	runs = append(runs, memory.Span{First: first, End: first + rollingPages/100})
	for page := range memory.PagesOf(runs) {
		vm.deferred[page] = true
	}
	vm.scans++
	return runs, nil
}

func (vm *rollingVM) Resend(_ context.Context, chosen func(int) bool) (pages int, err error) {
	for page := range vm.deferred {
		if chosen(page) {
			delete(vm.deferred, page)
			vm.sent += fleet.PageSize
			pages++
		}
	}
	return pages, nil
}

func (vm *rollingVM) Deferred() iter.Seq[int]    { return maps.Keys(vm.deferred) }
func (vm *rollingVM) Compare(memory.Span) error  { return nil }
func (vm *rollingVM) Left() (fleet.Bytes, error) { return 0, nil }
func (vm *rollingVM) Wire() fleet.Bytes          { return vm.Sent() }
func (vm *rollingVM) Sent() fleet.Bytes          { return rollingMemory + vm.sent }

// refreshFor keeps a rollingVM's copy fresh, on a clock that does not make the test wait.
func refreshFor(t *testing.T, wait time.Duration, grant control.Grant) *rollingVM {
	vm := &rollingVM{deferred: map[int]bool{}}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		defer cancel()
		r := &refresher{
			ctx: ctx, spec: fleet.Spec{Memory: rollingMemory}, sender: vm, comparison: rate.NewLimiter(rate.Inf, 0),
			progress: &progress{now: Progress{Grant: grant}}, stats: new(trace.Report),
		}
		if err := r.run(rollingMemory); ctx.Err() == nil {
			t.Fatalf("refreshing ended early: %v", err)
		}
	})
	return vm
}

func TestRefreshingKeepsToItsBudgetAndItsRate(t *testing.T) {
	const wait, slow = 2 * time.Minute, fleet.Rate(10_000)
	tests := []struct {
		bound string
		rate  fleet.Rate
		sweep bool
		most  fleet.Bytes
	}{
		{"its budget", 10 * fleet.Gbit, false, rollingMemory * 45 / 100},
		{"its rate", slow, false, slow.In(wait + 4*time.Second)},
		{"a sweep's rate", 5 * slow, true, (5 * slow).In(wait + time.Second)},
		{"all that a sweep finds", 10 * fleet.Gbit, true, rollingMemory * 121 / 100},
	}
	for _, test := range tests {
		vm := refreshFor(t, wait, control.Grant{Mode: control.Prepare, Rate: test.rate, Sweep: test.sweep})
		// Pages of the same heat are picked by a hash, and so only about as many as there is room for.
		if vm.sent > test.most*11/10 || vm.sent < test.most/2 {
			t.Errorf("%v was resent, and %s allows %v", vm.sent, test.bound, test.most)
		}
	}
}
