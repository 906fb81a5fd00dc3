package source

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/cputime"
)

func TestEachStepOfAPreparedMovePaysForItsOwnTime(t *testing.T) {
	const work = 10 * time.Millisecond
	before := cputime.OfProcess()
	var sent fleet.Bytes
	account := cpuAccount{senders: []*cputime.Account{cputime.Open(func() fleet.Bytes { return sent })}}
	for _, next := range []trace.Phase{trace.Prepared, trace.CatchingUp, trace.Converging, trace.Ended} {
		for end := cputime.OfProcess() + work; cputime.OfProcess() < end; {
		}
		sent += fleet.MiB
		account.notePhase(next)
	}
	cpu := account.report(nil)
	if all := cputime.OfProcess() - before; cpu.FirstPass < work || cpu.Waiting < work || cpu.LaterPasses < 2*work || cpu.Total() > all {
		t.Errorf("the report has %+v, of %v", cpu, all)
	}
}
