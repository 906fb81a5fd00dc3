package test

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/system/must"
)

// cacher is a boot sector. At each tick it prints the first byte of its first disk's third sector. While that is R, it
// also reads seven pages from near the start of each of its first three disks.
var cacher = []byte{
	0x31, 0xc0, 0x8e, 0xd8, 0xfb, // xor ax,ax; mov ds,ax; sti
	0x1e, 0x07, // push ds; pop es
	0xb8, 0x01, 0x02, 0xbb, 0x00, 0x90, 0xb9, 0x03, 0x00, 0xba, 0x80, 0x00, 0xcd, 0x13, // read sector 3 to 0x9000
	0xa0, 0x00, 0x90, 0xba, 0xf8, 0x03, 0xee, // print [0x9000]
	0x3c, 'R', 0x75, 0x1d, // unless that is R, go to hlt
	0xbe, 0x00, 0x10, 0xba, 0x80, 0x00, // mov si,0x1000; mov dx,0x80
	0x8e, 0xc6, 0xb8, 0x38, 0x02, 0x31, 0xdb, 0xb9, 0x09, 0x00, 0xcd, 0x13, // read 56 sectors, from the ninth, to si:0
	0x81, 0xc6, 0x00, 0x10, 0xfe, 0xc2, 0x80, 0xfa, 0x83, 0x75, 0xe9, // and so on, for the next disk
	0xf4, 0xeb, 0xc6, // hlt; and again
}

const cachedPerDisk = 7 * fleet.PageSize

// writeCachersDisk writes a disk that boots the cacher, and has random bytes where that reads.
func writeCachersDisk(t *testing.T, path string, seed byte) {
	disk := make([]byte, 2<<20)
	must.Get(rand.NewChaCha8([32]byte{seed}).Read(disk[8*512:][:cachedPerDisk]))
	copy(disk, cacher)
	disk[510], disk[511], disk[1024] = 0x55, 0xaa, 'R'
	must.Do(t, os.WriteFile(path, disk, 0o644))
}

// awaitOnDisk repeats a dry run until that finds so much of a VM's memory on its disks. The controller
// may answer from a profile that the same host has given before, so to expect the same again shows nothing.
func (l *lab) awaitOnDisk(vm string, least, most fleet.Bytes) {
	l.t.Helper()
	var said result
	for until := time.Now().Add(3 * time.Minute); time.Now().Before(until); time.Sleep(200 * time.Millisecond) {
		var job struct {
			Moves []struct {
				Forecast struct {
					OnDisk fleet.Bytes `json:"on_disk,string"`
				}
			}
		}
		said = l.try("move", vm, "--dry-run", "--json")
		if said.code == 0 && json.Unmarshal([]byte(said.stdout), &job) == nil && len(job.Moves) == 1 && job.Moves[0].Forecast.OnDisk >= least && job.Moves[0].Forecast.OnDisk <= most {
			return
		}
	}
	l.t.Fatalf("want from %v to %v of %s on disk, and the dry run ends with %v", least, most, vm, said)
}

func TestADryRunSaysHowMuchOfEachVMIsOnDisk(t *testing.T) {
	l := newLab(t, `
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB}
vms:
  - {group: heap, count: 1, at: [r0], memory: 16MiB, fill: {text: 1}, policy: {max_silence: 5s}}`).up()
	disk := filepath.Join(filepath.Dir(l.file), "guest.raw")
	writeCachersDisk(t, disk, 1)
	l.ferry("vm", "create", "guest", "--at", "r0h0", "--memory", "64MiB", "--max-silence", "5s", "--disk", disk)
	l.awaitOnDisk("guest", cachedPerDisk, cachedPerDisk)
	l.awaitOnDisk("heap-0", 0, 0)
	if said := l.ferry("move", "guest", "--dry-run"); !strings.Contains(said, "ON DISK") {
		t.Errorf("the dry run says:\n%s", said)
	}
}

func TestNotesFollowADomain(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	for i, name := range []string{"a.raw", "base.raw", "c.raw"} {
		writeCachersDisk(t, filepath.Join(l.behind, name), byte(i))
	}
	here.sh("cd %s; qemu-img create -f qcow2 -F raw -b $PWD/base.raw b.qcow2", l.shared)
	here.adopt(`<disk type='file' device='cdrom'><target dev='hdc' bus='ide'/></disk>`+
		diskXML(l.shared+"/a.raw", "raw", "vda", "<boot order='1'/>")+diskXML(l.shared+"/b.qcow2", "qcow2", "vdb", "<boot order='2'/>")+
		strings.Replace(diskXML(l.shared+"/c.raw", "raw", "vdc", "<boot order='3'/>"), "<driver", "<driver copy_on_read='on'", 1), onATenantsNetwork...)
	const all = 3 * cachedPerDisk
	l.awaitOnDisk("db", all, all)

	// From here on the guest reads nothing, so only what Ferry has kept or scanned can show.
	here.sh("printf A | dd of=%s/a.raw bs=1 seek=1024 conv=notrunc", l.shared)
	l.eventually("the guest has stopped reading", func() bool { return strings.HasSuffix(here.console("db"), "AA") })
	here.sh("virsh snapshot-create-as db --disk-only --no-metadata --diskspec vda,snapshot=no --diskspec vdc,snapshot=no --diskspec vdb,file=%s/top.qcow2", l.shared)
	here.kill(here.pids(here.bin)...)
	here.startAgent()
	l.ferry("move", "db", "--to", there.name)
	l.awaitOnDisk("db", all, all)

	// The agent now finds the domain as if it had been adopted late.
	there.agent = append(there.agent, "--disk-notes", "never")
	there.restartAgentWith()
	there.sh("rm -r %s/run/%s/notes", sandbox.RunDir, there.name)
	l.awaitOnDisk("db", 0, 0)
	there.restartAgentWith("--disk-notes", "on-demand")
	l.awaitOnDisk("db", all-cachedPerDisk+fleet.PageSize, all) // some of each disk: a scan skips a page that is not mapped just then
	if ticks := there.awaitTicks("db"); strings.Trim(ticks, "A") != "" {
		t.Errorf("the guest prints %q", ticks)
	}
}
