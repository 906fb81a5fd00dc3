package plan

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// BenchmarkAdmittingBesideTwentyDrains is a dry run in scenarios/whole-fleet.yaml.
func BenchmarkAdmittingBesideTwentyDrains(b *testing.B) {
	w := newWorld(100, 40, 192*fleet.MiB, 300*fleet.Mbit)
	var booked, wanted []*Move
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
