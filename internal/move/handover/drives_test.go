//go:build !race

package handover

import "fmt"

// drives is the copies of one local disk, which outlive their hosts' power. The explorations of a
// running VM (diskrunning_test.go) and of a stopped one (diskstopped_test.go) share it.
type drives [3]drive

// A drive holds one host's copy. A power cut replaces cached by stable.
type drive struct {
	cached, stable contents
}

type contents struct {
	label interned[DiskLabel]
	whole bool // it has every write that the guest has flushed, and that no operator has given up
}

// A diskBug takes one step out of the rule.
type diskBug struct {
	unsynced DiskState // a label in this state is not made durable
	skips    string    // the name of a step or a check
	settle   func(l, peer DiskLabel) DiskLabel
	boots    DiskState // a copy in this state may boot too
	deletes  DiskState // a copy in this state may be deleted too
}

var diskHosts = [3]string{"A", "B", "C"}

func newDrives() (d drives) {
	first := contents{intern(DiskLabel{State: DiskLive}), true}
	d[0] = drive{first, first}
	return d
}

func (d *drives) label(i int) DiskLabel { return d[i].cached.label.value() }

func (d *drives) relabel(i int, label DiskLabel, bug diskBug) {
	if label == d.label(i) {
		return
	}
	if d[i].cached.label = intern(label); label.State != bug.unsynced {
		d[i].stable.label = d[i].cached.label
	}
}

func (d *drives) settle(i int, peer DiskLabel, bug diskBug) {
	settle := DiskLabel.Settle
	if bug.settle != nil {
		settle = bug.settle
	}
	d.relabel(i, settle(d.label(i), peer), bug)
}

// write is the guest on host i writing, and flushing.
func (d *drives) write(i int) {
	for other := range d {
		if other != i {
			d.spoil(other)
		}
	}
}

func (d *drives) spoil(i int)    { d[i].cached.whole, d[i].stable.whole = false, false }
func (d *drives) flush(i int)    { d[i].stable.whole = d[i].cached.whole }
func (d *drives) cutPower(i int) { d[i].cached = d[i].stable }

// loseWrites has an operator make do with what host i had flushed.
func (d *drives) loseWrites(i int, bug diskBug) {
	if next, err := d.label(i).LoseWrites(d.label(i).Peer); err == nil {
		d.relabel(i, next, bug)
		d[i].cached.whole, d[i].stable.whole = true, true
		d.write(i)
	}
}

func (d *drives) mayBoot(i int, bug diskBug) bool {
	return d.label(i).MayBoot() || bug.boots != "" && d.label(i).State == bug.boots
}

func (d *drives) mayDelete(i int, bug diskBug) bool {
	return d.label(i).MayDelete() || bug.deletes != "" && d.label(i).State == bug.deletes
}

// broken names a promise that does not hold. It asks nothing of the ledger, so it covers every
// command that can boot a VM, under any record that a restore could bring back.
func (d *drives) broken(bug diskBug) string {
	kept := false
	for i := range d {
		if d.mayBoot(i, bug) && !d[i].cached.whole {
			return fmt.Sprintf("%s may boot a stale disk", diskHosts[i])
		}
		kept = kept || d[i].stable.whole && !d.mayDelete(i, bug)
	}
	if !kept {
		return "a flushed write is on no drive, or only in a copy that may be deleted"
	}
	return ""
}

// settled reports whether one copy may boot, and no host waits for another.
func (d *drives) settled() bool {
	live := 0
	for i := range d {
		if d.label(i).AwaitsPeer() {
			return false
		}
		if d.label(i).MayBoot() {
			live++
		}
	}
	return live == 1
}
