package roster

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// Restores are ranked by their epochs, so that an old copy of a restored disk never overrules what was
// written since. But a machine that remembers nothing has only its clock to take an epoch from, and a new
// restore can then rank as such a copy does. So each restore has a name too, and each disk lists those that
// are over. A restore that ranks too low and is in no list is left to the operator. Names never rank a disk.
// To begin without a disk ranks as a restore does, since it is the operator's later word on which records count.
// Whether a restore on a waived member came before or after that word is not left to clocks: see Waiver.

// maxPastRestores bounds a report. To forget a restore only makes an old copy of its disk ask for the operator.
const maxPastRestores = 32

// A Restore is one run of `ferry store restore`. An earlier release left none of this.
type Restore struct {
	Name   string `json:"name"`   // random, after the time
	At     int64  `json:"at"`     // by its machine's clock, in milliseconds
	Digest string `json:"digest"` // of the backup's records

	On         netip.Addr `json:"on,omitzero"`          // the member
	KnewWaiver int64      `json:"knew_waiver,omitzero"` // the epoch of the last that the member had heard of
}

// A Waiver is one run of `ferry store begin`. A restore on one of the members that it left out
// counts only if that member had heard of the waiver, which proves the restore to be the later order.
type Waiver struct {
	Epoch   int64  `json:"epoch"`   // of the cluster that it began
	Without string `json:"without"` // the members, as list gives them
}

// overrules reports whether the other disk holds a backup without which p's store was told to go on.
func (p Position) overrules(other Position) bool {
	r := other.Restore
	wasWaived := !r.On.IsValid() || slices.Contains(strings.Split(p.Waiver.Without, ", "), r.On.String())
	return r.Name != "" && r != p.Restore && r.KnewWaiver < p.Waiver.Epoch && wasWaived
}

// knows reports whether p descends from the restore on the other disk, or from one that has replaced it.
func (p Position) knows(restored Position) bool {
	if restored.Restore.Name == "" {
		return p.descendsFrom(restored)
	}
	earlierRelease := p.PastRestores == "" && p.Restore.Name == ""
	return earlierRelease && p.Backup == restored.Epoch ||
		p.descendsFrom(restored) && slices.Contains(strings.Fields(p.PastRestores), restored.Restore.Name)
}

// PastRestores lists the restores that are over once one has replaced these disks.
func PastRestores(disks ...Position) string {
	var names []string
	for _, disk := range disks {
		names = append(names, strings.Fields(disk.PastRestores+" "+disk.Restore.Name)...)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	return strings.Join(names[max(0, len(names)-maxPastRestores):], " ")
}

// pastRestores is for a cluster that is founded from the census's source.
func (c census) pastRestores() string {
	restores := c.source.Disk.Restored || c.source.LapsedRestore
	var disks []Position
	for _, r := range c.consulted {
		if !restores {
			r.Disk.Restore = Restore{}
		}
		disks = append(disks, r.Disk)
	}
	return PastRestores(disks...)
}

// restoreInDoubt says why nobody can tell which records the operator wants, if that is so.
func (c census) restoreInDoubt() string {
	unused := filter(c.consulted, func(r Report) bool {
		return r.Disk.Restored && r.Disk.Restore.Name != "" && !slices.ContainsFunc(c.consulted, func(other Report) bool { return other.Disk.knows(r.Disk) })
	})
	slices.SortFunc(unused, byDisk)
	if len(unused) == 0 {
		return ""
	}
	best := unused[len(unused)-1]
	if rival, found := find(unused, func(r Report) bool { return r.Disk.Restore.Digest != best.Disk.Restore.Digest }); found {
		return fmt.Sprintf("different backups have been restored at %s and %s; stop the member whose backup you do not want, empty its data directory, and start it", rival.Addr, best.Addr)
	}
	if c.source.Disk.Restore.Digest != best.Disk.Restore.Digest && c.source.Disk.descendsFrom(best.Disk) {
		return fmt.Sprintf("the restore at %s seems older than the last restore or `ferry store begin` that %s knows, but a clock may have been wrong; stop every member and restore again at %[1]s, or empty its data directory to give the backup up", best.Addr, c.source.Addr)
	}
	return ""
}

// LastOrders gives the highest epochs of a restore and of a waiver that any of the reports shows.
func LastOrders(reports ...Report) (restore, waiver int64) {
	for _, r := range reports {
		restore = max(restore, r.Disk.Backup, r.Cluster.Origin.Backup)
		waiver = max(waiver, r.Disk.Waiver.Epoch, r.Cluster.Origin.Waiver.Epoch)
	}
	return restore, waiver
}
