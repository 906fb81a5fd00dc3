//go:build !race

package handover

import (
	"strconv"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file gives the VM of the exploration a local disk. Its guest writes and flushes whenever it
// runs. In a world without such a disk, world.drives is zero and none of this has any effect.

// plantedDiskBug is that of the exploration under way.
var plantedDiskBug diskBug

func (w *world) editDrives(edit func(d *drives)) {
	if w.drives == 0 {
		return
	}
	d := w.drives.value()
	edit(&d)
	w.drives = intern(d)
	if promise := d.broken(plantedDiskBug); promise != "" {
		w.fail("%s", promise)
	}
}

// labelDiskFor reports whether host i may take the action.
func (w *world) labelDiskFor(i int, action Action, move uint8) (allowed bool) {
	allowed = true
	w.editDrives(func(d *drives) {
		next, err := d.label(i).Before(action, strconv.Itoa(int(move)))
		if plantedDiskBug.skips == string(next.State) && err == nil || plantedDiskBug.skips == "refusals" && err != nil {
			return
		}
		d.relabel(i, next, plantedDiskBug)
		allowed = err == nil
	})
	return allowed
}

func (w *world) writeDisk(i int) {
	w.editDrives(func(d *drives) {
		if !d[i].cached.whole {
			w.fail("%s runs on a stale disk", hostNames[i])
		}
		d.write(i)
	})
}

// offerDisk reports whether the other host has accepted host i's disk.
func (w *world) offerDisk(i int) (accepted bool) {
	accepted = true
	w.editDrives(func(d *drives) {
		offer, errOffer := d.label(i).Offer(strconv.Itoa(int(w.hosts[i].move)), hostNames[1-i])
		incoming, err := d.label(1-i).Accept(offer, hostNames[i])
		if accepted = errOffer == nil && err == nil; accepted {
			d.relabel(i, offer, plantedDiskBug)
			d.relabel(1-i, incoming, plantedDiskBug)
			d.spoil(1 - i)
		}
	})
	return accepted
}

func (w *world) flushDisk(i int) {
	if plantedDiskBug.skips != "flush" {
		w.editDrives(func(d *drives) { d.flush(i) })
	}
}

// mayRecover reports whether host i's disk lets an operator resume its released copy.
func (w *world) mayRecover(i int) bool {
	d := w.drives.value()
	return w.drives == 0 || d.label(i).MayBoot() || plantedDiskBug.skips == "wait to recover"
}

// diskHasLeft reports whether the VM's only memory is on one host, and its true disk on the other.
// The VM must then boot again.
func (w *world) diskHasLeft() bool {
	d := w.drives.value()
	for i, h := range w.hosts {
		if h.gate == "" && d.label(i).MayBoot() {
			return true
		}
	}
	return false
}

func (w *world) diskIsSettled() bool {
	d := w.drives.value()
	return w.drives == 0 || d.settled()
}

// localDisk lists what host i can do about its label, apart from a handover.
func (s *stepper) localDisk(i int) {
	h, other, before := s.from.hosts[i], s.from.hosts[1-i], s.from.drives.value()
	step := func(needs need, name string, edit func(d *drives)) {
		s.step(needs, i, name, func(w *world) { w.editDrives(edit) })
	}
	if before.label(i).State == DiskIncoming && h.gate == "" {
		step(0, "drops its disk", func(d *drives) { d.relabel(i, d.label(i).Drop(), plantedDiskBug) })
	}
	if !before.label(i).AwaitsPeer() {
		return
	}
	step(theLink, "settles its disk", func(d *drives) { d.settle(i, d.label(1-i), plantedDiskBug) })
	if h.gate == fleet.Running && h.role == idle || h.gate == fleet.Released && plantedDiskBug.skips == "wait to take back" {
		step(0, "takes its disk back", func(d *drives) { d.relabel(i, d.label(i).TakeBack(), plantedDiskBug) })
	}
	if waits := h.gate == "" || h.gate == fleet.Released; waits && s.from.lostPower && other == (host{}) && before.label(1-i).Epoch <= before.label(i).Epoch {
		step(disturbance, "AN OPERATOR GIVES UP THE OTHER'S WRITES", func(d *drives) { d.loseWrites(i, plantedDiskBug) })
	}
}

func TestEveryHistoryOfARunningVMWithALocalDisk(t *testing.T) {
	searches := []bounds{
		{moves: 2, faults: 1, restores: true},
		{moves: 1, faults: 2, deaths: true},
		{moves: 1, retries: 1},
		{moves: 1, faults: 1, domain: true},
	}
	if *deep {
		searches = append(searches, bounds{moves: 1, faults: 1, retries: 1}, bounds{moves: 1, faults: 3, restores: true, outbids: true})
	}
	for _, b := range searches {
		b.localDisk = true
		states, problem := explore(b, bug{})
		t.Logf("%+v: %d states", b, states)
		if problem != "" {
			t.Fatal(problem)
		}
	}
}

func TestEachStepOfTheRuleIsNeededForARunningVM(t *testing.T) {
	const stale, lost = "stale disk", "a flushed write is on no drive"
	for name, test := range map[string]struct {
		bug  diskBug
		want string
	}{
		"no leaving label":                       {diskBug{skips: "leaving"}, stale},
		"a leaving label that is not durable":    {diskBug{unsynced: DiskLeaving}, stale},
		"no arrived label":                       {diskBug{skips: "arrived"}, lost},
		"an arrived label that is not durable":   {diskBug{unsynced: DiskArrived}, lost},
		"no flush before Transferred":            {diskBug{skips: "flush"}, lost},
		"Discarded after the disk has arrived":   {diskBug{skips: "refusals"}, lost},
		"recover --fenced without the label":     {diskBug{skips: "wait to recover"}, "forbids it to resume"},
		"a released source takes its label back": {diskBug{skips: "wait to take back"}, stale},
	} {
		t.Run(name, func(t *testing.T) {
			_, problem := explore(bounds{moves: 1, faults: 2, deaths: true, localDisk: true}, bug{disk: test.bug})
			if !strings.Contains(problem, test.want) {
				t.Errorf("the exploration found %q, want %q", problem, test.want)
			}
		})
	}
}
