package plan

import (
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// drainWithDisks empties r0 of VMs that have 100 GiB of disks each. Every other host has that drive.
func drainWithDisks(vms int, drive Drive) *world {
	w := newWorld(2, 3, 64*gib, 10*fleet.Gbit)
	for _, h := range w.Fleet {
		h.Cordoned = h.Rack == "r0"
	}
	w.move(w.run(quiet("db", gib), vms, "r0h0"), "")
	for _, m := range w.moves {
		profile := m.Profile()
		profile.NonZero += 100 * gib
		m.SetProfile(profile)
		m.Disks = Disks{Size: 100 * gib, Drives: map[string]Drive{"r1h0": drive, "r1h1": drive, "r1h2": drive}}
	}
	return w
}

func TestDisksAreBookedOnTheirDrives(t *testing.T) {
	drive := Drive{Free: 250 * gib, Needs: 100 * gib}
	w := drainWithDisks(7, drive)
	blockers, taken := Place(w.Fleet, w.moves), map[string]int{}
	for _, m := range placed(w.moves) {
		taken[m.To]++
	}
	if len(blockers) != 1 || !strings.Contains(blockers[0].Reason, "space for the local disks") || taken["r1h0"] != 2 || taken["r1h1"] != 2 {
		t.Errorf("each host has space for two, and they take %v, with the blockers %v", taken, blockers)
	}
}

func TestADriveWhoseFlushesOutlastThePauseIsPassedOver(t *testing.T) {
	w := drainWithDisks(1, Drive{Flush: time.Minute})
	if blockers := Place(w.Fleet, w.moves); len(blockers) != 1 || blockers[0].Kind != Policy {
		t.Errorf("the blockers are %v", blockers)
	}
	w.moves[0].Disks.Drives["r1h2"] = Drive{Flush: time.Millisecond}
	if Place(w.Fleet, w.moves); w.moves[0].To != "r1h2" {
		t.Errorf("the VM goes to %q", w.moves[0].To)
	}
}

func TestAVMGoesToItsSpare(t *testing.T) {
	w := drainWithDisks(1, Drive{})
	m := w.moves[0]
	m.Disks.SpareAt, m.Disks.Drives["r1h2"] = "r1h2", Drive{Has: 100 * gib}
	if verdict := Admit(w.Fleet, nil, w.moves); m.To != "r1h2" || verdict.Bytes > 10*gib {
		t.Errorf("the VM goes to %s, and sends %v", m.To, verdict.Bytes)
	}
}

func TestSlowDrivesLengthenTheEstimate(t *testing.T) {
	const rate = 100e6
	w := drainWithDisks(2, Drive{Read: rate, Write: rate})
	got, want := Admit(w.Fleet, nil, w.moves).Estimate, fleet.Rate(rate).Time(2*2*100*gib)
	if got < want*9/10 || got > want*11/10 {
		t.Errorf("the estimate is %v, and writing and reading both disks takes %v", got, want)
	}
}
