package tables

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/network/location"
)

var addr = netip.MustParseAddr("10.0.0.1")

// oneRoute is a table with the same route for every key.
type oneRoute struct{ sequence atomic.Uint32 }

func (o *oneRoute) Lookup(location.Key) (location.Route, bool, error) {
	return location.Route{Host: addr, Sequence: o.sequence.Load()}, true, nil
}

func (o *oneRoute) Close() error { return nil }

func TestAnAwaitedRouteIsSeenAtOnceAndAnyOtherSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, start := t.TempDir(), time.Now()
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		log, err := record.Create(dir)
		check(err)
		log.Add(record.Entry{Setup: &record.Setup{Scenario: new(scenario.Scenario)}})
		log.Add(record.Entry{Span: &record.Span{Start: start, End: start.Add(time.Second)}})
		check(log.Close())

		start = time.Now()
		w, err := Watch(dir, []fleet.VM{{Spec: fleet.Spec{Name: "db-0"}}})
		check(err)
		table := new(oneRoute)
		table.sequence.Store(1)
		w.Follow(addr, table)
		w.Observe(trace.Event{VM: "db-0", Phase: trace.Paused, Sequence: 1})
		for _, sequence := range []uint32{2, 1} {
			time.Sleep(210*time.Millisecond + tick/4)
			table.sequence.Store(sequence)
		}
		time.Sleep(time.Second)
		check(w.Close())

		run, err := record.Load(dir)
		check(err)
		var seen []int64
		for _, in := range run.Installs {
			seen = append(seen, time.Unix(0, in.At).Sub(start).Milliseconds())
		}
		if want := []int64{0, 211, 501}; !slices.Equal(seen, want) {
			t.Errorf("changes were seen at %v ms, want %v", seen, want)
		}
	})
}
