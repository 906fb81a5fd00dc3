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

// tenRacks is scenarios/ten-racks.yaml, with a drain of the first so many racks.
func tenRacks(racks int) *world {
	w := newWorld(100, 40, 30*gib, 100*fleet.Gbit)
	for _, h := range w.Fleet {
		h.Link, h.Used = 25*fleet.Gbit, 24*gib
	}
	for rack := range racks {
		hosts := hostsOf(fmt.Sprint("r", rack), 40)
		for _, name := range hosts {
			w.Fleet[name].Used, w.Fleet[name].Cordoned = 0, true
		}
		for size, perHost := range []int{12, 10, 4, 2, 2} {
			for i := range perHost * 40 { // no two write alike, so that no two end together
				writes := []fleet.Rate{1, 5, 20, 60, 200}[size] * fleet.MBps * (1 + fleet.Rate(i%97)/500)
				k := kind{fmt.Sprint("g", rack, "-", size, "-", i), 256 * fleet.MiB << size, writes, 0.3, fleet.DefaultPolicy}
				w.move(w.run(k, 1, hosts[i%40]), "")
			}
		}
	}
	return w
}

func BenchmarkTenRacks(b *testing.B) {
	for _, racks := range []int{1, 10} {
		w := tenRacks(racks)
		b.Run(fmt.Sprint("drain ", racks), func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(Admit(w.Fleet, nil, Clone(w.moves)).Estimate.Seconds(), "estimate-s")
			}
		})
		w.job.Ahead = true
		b.Run(fmt.Sprint("prepare ", racks), func(b *testing.B) {
			for b.Loop() {
				moves := Clone(w.moves)
				copying := Admit(w.Fleet, nil, moves).Estimate
				b.ReportMetric(DrainOncePrepared(w.Fleet, moves, copying/2).Time.Seconds(), "estimate-s")
			}
		})
	}
}
