package cputime

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

const work = 20 * time.Millisecond

func spin(clock func() time.Duration) {
	for end := clock() + work; clock() < end; {
	}
}

func TestAccountsShareByBytesWhatNoTimerHasCounted(t *testing.T) {
	var moved fleet.Bytes
	var timer Timer
	before := OfProcess()
	small, large, idle := Open(func() fleet.Bytes { return moved }), Open(func() fleet.Bytes { return 3 * moved }), Open(func() fleet.Bytes { return 7 })
	moved = fleet.MiB
	spin(OfProcess)
	must.Do(t, timer.Time(func() error { spin(OfThread); return nil }))

	a, b, c := small.Close(), large.Close(), idle.Close()
	if a < work/5 || (b-3*a).Abs() > time.Microsecond || c != 0 {
		t.Errorf("the shares are %v, %v and %v", a, b, c)
	}
	if all := OfProcess() - before; timer.Spent() < work || a+b+timer.Spent() > all {
		t.Errorf("%v was timed and %v shared, of %v", timer.Spent(), a+b, all)
	}
	moved *= 2
	if spin(OfProcess); small.Spent() != a {
		t.Error("a closed account went on paying")
	}
}
