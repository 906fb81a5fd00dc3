package plan

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// BenchmarkAdmittingBesideTwentyDrains is a dry run in scenarios/whole-fleet.yaml.
func BenchmarkAdmittingBesideTwentyDrains(b *testing.B) {
	w := newWorld(100, 40, 192*fleet.MiB, 300*fleet.Mbit)
	var booked, wanted []*Transfer
	for rack := range 21 {
		booked = append(booked, wanted...)
		wanted = nil
		for i := range 60 { // of slightly different sizes, so that no two end together
			wanted = append(wanted, w.run(quiet(fmt.Sprint("g", rack, "-", i), 96*fleet.MiB-fleet.Bytes(rack*60+i)*8*fleet.KiB), 1, fmt.Sprintf("r%dh%d", rack, i%40))...)
		}
		job := &Job{Deadline: time.Hour}
		for _, m := range wanted {
			m.Job, w.Fleet[m.From].Cordoned = job, true
		}
	}
	Place(w.Fleet, booked)
	for b.Loop() {
		b.ReportMetric(Admit(w.Fleet, Clone(booked), Clone(wanted)).Estimate.Seconds(), "estimate-s")
	}
}

func TestADrainCountsVCPUs(t *testing.T) {
	w := newWorld(3, 1, 64*fleet.GiB, 10*fleet.Gbit)
	w.Fleet["r1h0"].VCPUs = 4
	w.Fleet["r2h0"].VCPUs = 9
	job := &Job{Deadline: time.Hour}
	moves := w.run(quiet("db", fleet.GiB), 4, "r0h0")
	for _, m := range moves {
		m.Job, m.VM.Guest.CPUs = job, 4
	}
	blockers := Place(w.Fleet, moves)
	arrivals := map[string]int{}
	for _, m := range moves {
		arrivals[m.To]++
	}
	if arrivals["r1h0"] != 1 || arrivals["r2h0"] != 2 || len(blockers) != 1 || !strings.Contains(fmt.Sprint(blockers[0]), "needs 4 vCPUs") {
		t.Errorf("the guests go to %v, and the blockers are %v", arrivals, blockers)
	}
}
