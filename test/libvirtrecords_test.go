package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// In these tests libvirt's records of snapshots and checkpoints follow a domain. See bug 1237.

// records describes all that libvirt has of db, apart from the definitions in them.
func (h *libvirtHost) records() string { return h.sh(listRecords) }

const listRecords = `virsh snapshot-list db --parent; virsh checkpoint-list db --parent
	for name in $(virsh snapshot-list db --name); do virsh snapshot-info db $name | grep Current; virsh snapshot-dumpxml db $name | sed '/<domain /,$d'; done
	for name in $(virsh checkpoint-list db --name); do virsh checkpoint-dumpxml db $name --no-domain; done`

// hasRecords is false as well while libvirt does not have the domain.
func (h *libvirtHost) hasRecords(records string) bool {
	text, err := h.attempt(listRecords)
	return err == nil && text == records
}

// awaitOnlyOwner fails the test unless the host comes to have those records of db, and no other host has any.
func (h *libvirtHost) awaitOnlyOwner(records string) {
	h.t.Helper()
	if !soon(func() bool { return h.hasRecords(records) }) {
		h.t.Fatalf("%s has the records\n%s\nand not\n%s", h.name, h.records(), records)
	}
	for _, other := range h.hosts {
		other.eventually(other.name+" has no stale record", func() bool {
			return other == h || other.state("db") == "" && other.sh("find /var/lib/libvirt -type f -path '*/snapshot/*' -o -type f -path '*/checkpoint/*' -o -path '*/ferry-records/*'") == ""
		})
	}
}

// backUp makes a backup of the disk vdb, with a checkpoint of the same name. It is incremental unless since is empty.
func (h *libvirtHost) backUp(name, since string) (path string) {
	h.t.Helper()
	if path = h.shared + "/" + name + ".backup"; since != "" {
		since = "<incremental>" + since + "</incremental>"
	}
	h.sh(`echo "<domainbackup>%s<disks><disk name='vda' backup='no'/><disk name='vdb' type='file'><target file='%s'/><driver type='qcow2'/></disk></disks></domainbackup>" >/run/backup.xml
		echo "<domaincheckpoint><name>%s</name><disks><disk name='vda' checkpoint='no'/><disk name='vdb'/></disks></domaincheckpoint>" >/run/checkpoint.xml
		virsh backup-begin db /run/backup.xml /run/checkpoint.xml; until virsh domjobinfo db | grep -q None; do sleep 0.05; done`, since, path, name)
	return path
}

// writeBlock fills the nth block of vdb, as its guest would.
func (h *libvirtHost) writeBlock(n int) {
	h.t.Helper()
	if said := h.sh(`virsh qemu-monitor-command db --hmp 'qemu-io -d /machine/peripheral/virtio-disk1/virtio-backend "write -P %d %dk 64k"'`, n+1, n*64); said != "" {
		h.t.Fatal(said)
	}
}

func (h *libvirtHost) bytesInTopOf(image string) (held int) {
	var extents []struct {
		Length, Depth int
		Data          bool
	}
	must.Do(h.t, json.Unmarshal([]byte(h.sh("qemu-img map --output json %s", image)), &extents))
	for _, extent := range extents {
		if extent.Depth == 0 && extent.Data {
			held += extent.Length
		}
	}
	return held
}

func (h *libvirtHost) adoptWithDataDisk(dir string) (image string) {
	image = dir + "/data.qcow2"
	h.sh("qemu-img create -q -f qcow2 %s 4M", image)
	h.adopt(diskXML(h.qcow2("db", 'A'), "qcow2", "vda", "")+diskXML(image, "qcow2", "vdb", ""), onATenantsNetwork...)
	return image
}

func TestAChainOfBackupsGoesOnAfterEveryKindOfMove(t *testing.T) {
	t.Parallel()
	for _, storage := range []string{"shared", "local"} {
		t.Run(storage, func(t *testing.T) {
			l, here, there := newLabWithDrives(t)
			image := here.adoptWithDataDisk(map[string]string{"shared": l.shared, "local": libvirt.ImagesDir}[storage])
			here.sh("virsh snapshot-create-as db before")
			here.writeBlock(0)
			chain := []string{here.backUp("0", "")}
			moves := []func(){
				func() { l.ferry("move", "db", "--to", there.name) },
				func() { // whose first pause is called off, after QEMU has stored the bitmaps
					l.at(trace.Transferred, func() {
						here.sh("until %s; do sleep 0.05; done", isSealed)
						there.kill(there.pids(qemuProgram)...)
					})
					l.ferry("move", "db", "--to", there.name)
				},
				func() {
					l.ferry("vm", "stop", "db", "--force")
					l.ferry("drain", here.name)
					l.ferry("vm", "start", "db", "--at", there.name)
					l.ferry("undrain", here.name)
				},
			}
			for i, move := range moves {
				here.writeBlock(2*i + 1)
				records := here.records()
				move()
				there.awaitTicks("db")
				there.awaitOnlyOwner(records)
				there.restartLibvirt()
				there.awaitOnlyOwner(records)
				there.writeBlock(2*i + 2)
				chain = append(chain, there.backUp(fmt.Sprint(i+1), fmt.Sprint(i)))
				there.sh("qemu-img rebase -u -F qcow2 -b %s %s", chain[i], chain[i+1])
				if held := there.bytesInTopOf(chain[i+1]); held != 2*64<<10 {
					t.Errorf("the backup after move %d holds %d bytes, and two blocks were written", i, held)
				}
				here, there = there, here
			}
			here.sh("virsh checkpoint-delete db 0 --children") // QEMU reverts no image that has bitmaps
			here.sh("virsh destroy db; qemu-img compare %s %s", chain[len(moves)], image)
			here.sh("virsh snapshot-revert db before; qemu-io -r -U -c 'read -P 0 0 4M' %s", image)
			here.awaitTicks("db")
		})
	}
}

func TestSnapshotsFollowTheirDomainWhateverIsKilled(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"persistent", "transient"} {
		t.Run(kind, func(t *testing.T) {
			l, here, there := newLibvirtLab(t)
			here.confine()
			there.confine()
			here.adopt(diskXML(here.qcow2("db", 'A'), "qcow2", "vda", "") + "<graphics type='vnc' passwd='secret'/>")
			here.sh(`virsh snapshot-create-as db z 'of <the> root'; virsh snapshot-create-as db left
				virsh snapshot-create-as db with-memory --memspec %[1]s/memory --diskspec vda,file=%[1]s/first.qcow2
				virsh snapshot-current db z; virsh snapshot-create-as db a --disk-only --diskspec vda,file=%[1]s/second.qcow2
				virsh snapshot-current db left; virsh checkpoint-create-as db nightly`, l.shared)
			phases := []trace.Phase{trace.Copying, trace.Transferred, trace.Committed}
			if kind == "transient" {
				here.sh("virsh undefine db")
				phases = phases[2:]
			}
			records := here.records()
			follow := func() {
				if l.vm("db").Host == there.name {
					here, there = there, here
				}
				here.awaitOnlyOwner(records)
			}
			for _, phase := range phases {
				for _, onSource := range []bool{true, false} {
					victim, struck := map[bool]*libvirtHost{true: here, false: there}[onSource], make(chan struct{})
					l.at(phase, func() {
						victim.kill(victim.pids(l.bin, "ferry-domain-keeper")...)
						victim.daemon("agent", victim.agent...)
						close(struck)
					})
					l.try("move", "db", "--to", there.name, "--deadline", "1m")
					<-struck
					l.eventually("the domain runs", func() bool { return l.vm("db").State == "running" })
					follow()
				}
			}

			// The source's keeper dies while libvirt lacks some of the records.
			keepers, hidden := here.pids("ferry-domain-keeper"), filepath.Join("/proc", strconv.Itoa(here.anchor), "root/var/lib/libvirt/qemu/snapshot/db/with-memory.xml")
			var killing sync.WaitGroup
			killing.Go(func() {
				for until := time.Now().Add(time.Minute); time.Now().Before(until); time.Sleep(200 * time.Microsecond) {
					if _, err := os.Stat(hidden); err != nil {
						here.kill(keepers...)
						return
					}
				}
				t.Error("the records were never hidden")
			})
			l.ferry("move", "db", "--to", there.name, "--id", "hidden", "--detach")
			killing.Wait()
			if now, err := here.attempt("virsh snapshot-list db --name | grep -c ."); err == nil && now != "4" {
				t.Errorf("the source has listed %s snapshots", now)
			}
			l.ferry("attach", "hidden")
			follow()
			here.sh("virsh snapshot-dumpxml db z --security-info | grep passwd=.secret")
		})
	}
}

func TestSnapshotsThatCannotFollowAreNamedAndNeverKeepADomainDown(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.confine()
	there.confine()
	image := here.qcow2("db", 'A')
	here.adopt(diskXML(image, "qcow2", "vda", ""))
	here.sh("virsh snapshot-create-as db inside; virsh snapshot-create-as db outside --memspec /var/cache/memory --diskspec vda,file=%s/top.qcow2", l.shared)
	there.awaitRefusal(`"outside" needs /var/cache/memory`)
	l.ferry("vm", "stop", "db", "--force")
	l.expect(3, "vm start db --at "+there.name, "/var/cache/memory", "--lose-state")
	l.ferry("vm", "start", "db")

	// A record is vetted like any definition.
	here.sh(`mv /var/cache/memory %[1]s; edit() { virsh snapshot-dumpxml db $1 | sed "$2" | virsh snapshot-create db /dev/stdin --redefine; }
		edit outside s,/var/cache/memory,%[1]s/memory,; edit inside s,/var/log/db.console,/etc/shadow,`, l.shared)
	there.awaitRefusal(`in its snapshot "inside"`, "/etc/shadow")
	here.sh("virsh snapshot-dumpxml db inside | sed s,/etc/shadow,/var/log/db.console, | virsh snapshot-create db /dev/stdin --redefine")

	// The destination has records of its own, which an abort puts back and a move replaces.
	there.sh("virsh define /dev/stdin <<'END'\n%s\nEND", here.sh("virsh dumpxml db --inactive"))
	there.sh("virsh snapshot-create db /dev/stdin --redefine <<'END'\n%s\nEND", strings.Replace(here.sh("virsh snapshot-dumpxml db inside"), "inside", "stale", 1))
	records, stale := here.records(), there.records()
	struck := make(chan struct{})
	l.at(trace.Pausing, func() {
		here.kill(here.pids(l.bin)...)
		close(struck)
	})
	l.moveUntil(struck)
	l.try("cancel", "struck")
	here.startAgent()
	l.try("attach", "struck")
	l.eventually("the destination has its own records again", func() bool { return there.hasRecords(stale) })
	l.ferry("move", "db", "--to", there.name)
	there.awaitOnlyOwner(records)

	// A revert to the image below the overlay would lose the guest's writes, here as on its old host.
	there.wantRefusal("the guest last wrote vda to "+l.shared+"/top.qcow2", "virsh snapshot-revert db inside")
	l.eventually("the domain is listed as stopped", func() bool { return l.vm("db").State != string(fleet.Running) })
	l.ferry("vm", "start", "db", "--new-disk")

	records = there.records()
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return len(p.Origin.Records.Snapshots) == 2 })
	there.powerOff()
	l.eventuallyRuns("host", "evacuate", there.name, "--fenced")
	here.awaitTicks("db")
	there.boot()
	here.awaitOnlyOwner(records)
}

// Bugs 1461 and 1462.
func TestWhatASnapshotNeedsOfItsHostIsNotLost(t *testing.T) {
	const cd = "/var/cache/install.iso"
	l, here, there := newLibvirtLab(t)
	here.sh("truncate -s 1M %s", cd)
	here.adopt(diskXML(here.qcow2("db", 'A'), "qcow2", "vda", "") + "<disk type='file' device='cdrom'><source file='" + cd + "'/><target dev='hdc'/><readonly/></disk>")
	here.sh("virsh undefine db; virsh snapshot-create-as db installing; virsh change-media db hdc --eject --live --force")
	there.awaitRefusal("lacks "+cd, "snapshots")
	there.sh("truncate -s 1M %s", cd)
	l.ferry("move", "db", "--to", there.name)

	there.sh("virsh snapshot-create-as db outside --memspec /var/cache/memory --diskspec vda,file=%s/top.qcow2; virsh checkpoint-create-as db nightly", l.shared)
	records := there.records()
	l.ferry("vm", "stop", "db", "--force")
	l.ferry("vm", "start", "db")
	there.awaitOnlyOwner(records)
}
