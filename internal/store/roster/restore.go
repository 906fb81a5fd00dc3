package roster

import (
	"fmt"
	"slices"
	"strings"
)

// Restores are ranked by their epochs, so that an old copy of a restored disk never overrules what was
// written since. But a machine that remembers nothing has only its clock to take an epoch from, and a new
// restore can then rank as such a copy does. So each restore has a name too, and each disk lists those that
// are over. A restore that ranks too low and is in no list is left to the operator. Names never rank a disk.
// To begin without a disk ranks as a restore does, since it is the operator's later word on which records count.

// maxPastRestores bounds a report. To forget a restore only makes an old copy of its disk ask for the operator.
const maxPastRestores = 32

// A Restore is one run of `ferry store restore`. An earlier release left none of this.
type Restore struct {
	Name   string `json:"name"`   // random, after the time
	At     int64  `json:"at"`     // by its machine's clock, in milliseconds
	Digest string `json:"digest"` // of the backup's records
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

// LastRestore is the highest epoch of a restore that any of the reports shows.
func LastRestore(reports ...Report) (epoch int64) {
	for _, r := range reports {
		epoch = max(epoch, r.Disk.Backup, r.Cluster.Origin.Backup)
	}
	return epoch
}
