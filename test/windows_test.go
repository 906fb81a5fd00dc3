package test

import (
	"maps"
	"strings"
	"testing"
	"time"
)

// A listedMaintenance is an item of `ferry status --json`.
type listedMaintenance struct {
	Name, Place, Stage, Owner, Reason string
	AtRisk                            string `json:"at_risk"`
}

// awaitMaintenance waits until the named maintenance is as wanted.
func (l *lab) awaitMaintenance(name string, wanted func(listedMaintenance) bool) {
	l.t.Helper()
	for until := time.Now().Add(2 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		var all []listedMaintenance
		l.decode(&all, "status")
		for _, m := range all {
			if m.Name == name && wanted(m) {
				return
			}
		}
		if time.Now().After(until) {
			l.t.Fatalf("maintenance %s is not as wanted: %+v", name, all)
		}
	}
}

// runInWindow gives an order with --at, and checks that all its VMs moved, and none before its window.
func (l *lab) runInWindow(command string, vms int) {
	l.t.Helper()
	var job struct {
		Opens time.Time
		Moves []struct {
			VM, State string
			Attempts  []struct {
				Started time.Time
				Took    string
			}
		}
	}
	l.decode(&job, strings.Fields(command)...)
	for _, m := range job.Moves {
		last := m.Attempts[len(m.Attempts)-1]
		took, _ := time.ParseDuration(last.Took)
		if m.State != "committed" || last.Started.Add(took).Before(job.Opens) {
			l.t.Errorf("the window opened at %v, and the move is %+v", job.Opens, m)
		}
	}
	if len(job.Moves) != vms {
		l.t.Errorf("ferry %s moved %d VMs, not %d", command, len(job.Moves), vms)
	}
}

func TestARackLeavesAndComesHomeInWindows(t *testing.T) {
	l := newLab(t, threeRacks).up()
	home := l.placement()
	l.expect(0, "drain r0 --at 25m --detach --id night --reason firmware --exclude r1", "accepted", "8 VMs")
	l.expect(3, "drain r0", "--now", "nothing was changed")
	l.awaitJob("night", func(j listedJob) bool { return j.Preparation.Copies == 8 })
	l.expect(0, "host list r2h0", "RESERVED")
	l.expect(3, "host check r0 --wait 0", "NOT safe")

	l.expect(0, "cordon r2 --reason cabling")
	l.awaitMaintenance("night", func(m listedMaintenance) bool { return m.AtRisk != "" })
	if _, metrics := l.scrapeLeader(); metrics["ferry_controller_maintenance_at_risk"].GetMetric()[0].GetGauge().GetValue() != 1 {
		t.Error("the metrics do not say that the schedule is at risk")
	}
	l.expect(0, "uncordon r2")
	l.awaitMaintenance("night", func(m listedMaintenance) bool { return m.AtRisk == "" && m.Stage == "preparing" })
	if !maps.Equal(l.placement(), home) {
		t.Fatal("a VM has moved before its window")
	}

	l.runInWindow("drain r0 --at 6s --id night --exclude r1", 8)
	l.awaitMaintenance("night", func(m listedMaintenance) bool { return m.Stage == "safe" && m.Reason == "firmware" })
	l.expect(0, "undrain r0 --return --prepare", "prepared: 8 of 8", "ferry undrain r0 --return")
	l.expect(3, "host check r0 --wait 0", "NOT safe")
	l.expect(3, "vm create intruder --at r0 --memory 16MiB", "cordoned")
	l.runInWindow("undrain r0 --return --at 3s", 8)
	l.expect(0, "explain r0", "before that, job")
	l.expect(0, "status --json", "[]")
	if now := l.placement(); !maps.Equal(now, home) {
		t.Errorf("the VMs were at %v, and have returned to %v", home, now)
	}
}

func TestAReturnLeavesACondemnedHostAlone(t *testing.T) {
	l := newLab(t, threeRacks).up()
	home := l.placement()
	l.expect(3, "drain r0 r1 r2 --dry-run", "nothing was changed")
	l.expect(3, "drain r0 r1 r2", "nothing was changed")
	l.expect(0, "drain r0h1 --id dimm --reason DIMM", "r0h1 is safe to power off")
	l.expect(0, "drain r0", "r0 is safe to power off")
	l.expect(0, "drain r1", "r1 is safe to power off")
	l.expect(0, "undrain r0 --return", "4 VMs moved", "its home, r0h1, is still held by operator0's maintenance dimm of r0h1 (DIMM)")
	l.expect(0, "undrain r1 --return", "2 VMs moved")
	l.expect(0, "host check r0h1", "is safe")

	l.expect(0, "undrain r0h1 --return", "4 VMs moved")
	if now := l.placement(); !maps.Equal(now, home) {
		t.Errorf("the VMs were at %v, and have returned to %v", home, now)
	}
}

func TestAVMMovesBeyondItsPolicyOnceAndOnTheRecord(t *testing.T) {
	l := newLab(t, threeRacks).up()
	l.expect(0, "vm policy app-0 --max-silence 1us")
	l.expect(3, "move app-0", "max_silence")
	l.expect(2, "move app-0 --max-silence 2s", "--reason")
	l.expect(0, "move app-0 --max-silence 2s --reason ticket-4711", "committed")
	l.expect(0, "explain app-0", "operator0 allowed this job a max_silence of 2s", "ticket-4711")
	l.expect(3, "move app-0", "max_silence")
}

func TestAVMIsDeletedWhereverItsMoveEnds(t *testing.T) {
	l := newLab(t, threeRacks).up()
	l.expect(0, "vm create doomed --at r0 --memory 16MiB")
	l.expect(0, "move doomed --to r1 --bandwidth 30Mbit --detach --id slow")
	for state := ""; state != "moving" && strings.HasPrefix(l.placement()["doomed"], "r0"); {
		var vms []struct{ State string }
		l.decode(&vms, "vm", "list", "doomed")
		state = vms[0].State
	}
	l.expect(0, "vm delete doomed", "deleted")
	l.expect(0, "audit")
}
