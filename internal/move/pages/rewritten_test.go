package pages

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestPagesThatAHypervisorHasRewrittenAreSentAgain(t *testing.T) {
	const cold, hot, hole = 300, 600, 900
	p := join(t, standin(4*fleet.MiB, fleet.Workload{Fill: fleet.Fill{Zero: 1}}))
	must.Get(p.from.Memory().File.WriteAt(pageOf(1), cold*page))
	must.Get(p.from.Memory().File.WriteAt(pageOf(2), hot*page))
	must.Do(t, p.sender.Cold(t.Context(), func() {}))
	p.sender.UseDeltas(fleet.MiB)
	p.sender.SendAgain([]uint32{hot}) // which puts it in the cache of deltas
	must.Do(t, p.from.Pause(time.Hour))
	must.Do(t, p.sender.Last(t.Context()))
	must.Get(p.receiver.Seal(p.sender.Passes()))
	must.Do(t, p.from.Resume(nil))

	want := []uint32{cold, hot, hole}
	for _, index := range want {
		must.Get(p.to.Memory().File.WriteAt([]byte("clock"), int64(index)*page))
	}
	rewritten := must.Get(p.receiver.FindRewritten(t.Context()))
	if slices.Sort(rewritten); !slices.Equal(rewritten, want) {
		t.Fatalf("found the pages %v, want %v", rewritten, want)
	}
	p.receiver.Unseal()
	p.sender.SendAgain(append(rewritten, 1<<30)) // a destination may say anything
	p.finish(t)
}
