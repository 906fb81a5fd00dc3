package test

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
)

// hoarder is the cacher with more appetite. It reads a MiB from each of three IDE disks, from their 129th sectors on.
var hoarder = []byte{
	0x31, 0xc0, 0x8e, 0xd8, 0x8e, 0xc0, 0xfb, // xor ax,ax; mov ds,ax; mov es,ax; sti
	0xb8, 0x01, 0x02, 0xbb, 0x00, 0x90, 0xb9, 0x03, 0x00, 0xba, 0x80, 0x00, 0xcd, 0x13, // read sector 3 to 0x9000
	0xa0, 0x00, 0x90, 0xba, 0xf8, 0x03, 0xee, // print [0x9000]
	0x3c, 0x52, 0x75, 0x47, // unless that is R, go to hlt
	0xba, 0xf8, 0x0c, 0x66, 0xb8, 0x04, 0x09, 0x00, 0x80, 0x66, 0xef, 0xb2, 0xfc, 0xb0, 0x05, 0xee, // let the IDE controller master the bus
	0xb2, 0xf8, 0xb0, 0x20, 0x66, 0xef, 0xb2, 0xfc, 0xed, 0x24, 0xfc, 0x89, 0xc5, // bp = its port for DMA
	0x66, 0xc7, 0x06, 0x04, 0x80, 0x00, 0x00, 0x00, 0x80, 0x66, 0xc7, 0x06, 0x00, 0x80, 0x00, 0x00, 0x10, 0x01, // at 0x8000, describe 64 KiB of memory from 17 MiB on, past the ballast
	0xbf, 0xf2, 0x01, 0xb3, 0xe0, 0xe8, 0x13, 0x00, 0xb3, 0xf0, 0xe8, 0x0e, 0x00, // read hda and hdb
	0x83, 0xc5, 0x08, 0xbf, 0x72, 0x01, 0xb3, 0xe0, 0xe8, 0x03, 0x00, // read hdc
	0xf4, 0xeb, 0x9d, // hlt; and again
	0xb9, 0x80, 0x00, // to read a disk: cx = 128
	0x8d, 0x55, 0x04, 0x88, 0xd8, 0xee, // select the disk
	0x89, 0xfa, 0xb0, 0x80, 0xee, 0x42, 0x88, 0xc8, 0xee, 0x42, 0x88, 0xe8, 0xee, 0x42, 0x30, 0xc0, 0xee, // ask for 128 sectors, from cx on
	0x8d, 0x56, 0x04, 0x66, 0xb8, 0x00, 0x80, 0x00, 0x00, 0x66, 0xef, // point the DMA at 0x8000
	0x8d, 0x55, 0x05, 0xb0, 0xc8, 0xee, 0x89, 0xea, 0xb0, 0x09, 0xee, // start the read
	0x8d, 0x55, 0x05, // dx = the status
	0xec, 0xa8, 0x88, 0x75, 0xfb, // wait
	0x89, 0xea, 0x30, 0xc0, 0xee, // end the DMA
	0xff, 0x06, 0x02, 0x80, 0x81, 0xc1, 0x80, 0x00, 0x81, 0xf9, 0x80, 0x08, 0x72, 0xb8, 0xc3, // and so on, 16 times
}

// writeHoardersDisk writes a disk that boots the hoarder, and has random bytes where that reads.
func writeHoardersDisk(t *testing.T, path string) {
	disk := make([]byte, 2<<20)
	rand.Read(disk[128*512:][:fleet.MiB])
	copy(disk, hoarder)
	disk[510], disk[511], disk[1024] = 0x55, 0xaa, 'R'
	must.Do(t, os.WriteFile(path, disk, 0o644))
}

// addBallast gives a boot sector's guest random pages, which keep a thin wire busy while the destination reads its disks.
func addBallast(t *testing.T, qemu int, sector []byte) {
	file := must.Get(os.OpenFile(fmt.Sprintf("/proc/%d/mem", qemu), os.O_RDWR, 0))
	defer file.Close()
	ballast := make([]byte, 8*fleet.MiB)
	rand.Read(ballast)
	for _, m := range must.Get(must.Get(procfs.NewProc(qemu)).ProcMaps()) {
		booted := make([]byte, len(sector))
		if _, err := file.ReadAt(booted, int64(m.StartAddr)+0x7c00); err == nil && bytes.Equal(booted, sector) {
			must.Get(file.WriteAt(ballast, int64(m.StartAddr)+int64(8*fleet.MiB)))
			return
		}
	}
	t.Fatal("no mapping of QEMU's has the boot sector")
}

// savedBy moves one VM over a thin wire, and returns how much memory the destination has got from the disks.
func (l *lab) savedBy(order ...string) fleet.Bytes {
	l.t.Helper()
	var job struct {
		Moves []struct {
			Attempts []struct {
				MemoryCheck string `json:"memory_check"`
				Fill        struct {
					Saved fleet.Bytes `json:"saved,string"`
				}
			}
		}
	}
	said := l.ferry(append(order, "--bandwidth", "2MB/s", "--deadline", "5m", "--json")...)
	must.Do(l.t, json.Unmarshal([]byte(said), &job))
	last := job.Moves[0].Attempts[len(job.Moves[0].Attempts)-1]
	if last.MemoryCheck == trace.Damaged {
		l.t.Fatal("the memory is damaged:", said)
	}
	return last.Fill.Saved
}

// moveUntilFilled moves a VM to and fro until one move has saved nearly so much. A host that is slow to
// open the disks loses the race with the wire.
func (l *lab) moveUntilFilled(vm string, wanted fleet.Bytes) {
	l.t.Helper()
	var saved []fleet.Bytes
	for len(saved) < 6 {
		last := l.savedBy("move", vm)
		if saved = append(saved, last); last > wanted-wanted/8 && last <= wanted {
			return
		}
	}
	l.t.Fatalf("the moves of %s have saved %v, and none %v", vm, saved, wanted)
}

func TestADomainIsFilledFromRawQcow2AndCeph(t *testing.T) {
	l, here, there := newCephLab(t)
	l.ferry("storage", "--spare", "1Gbit")
	for _, name := range []string{"a.raw", "base.raw", "c.raw"} {
		writeHoardersDisk(t, filepath.Join(l.behind, name))
	}
	here.sh("cd %s; qemu-img create -f qcow2 -F raw -b $PWD/base.raw b.qcow2", l.shared)
	l.server.sh("%s", l.Import(l.shared+"/c.raw", "db"))
	l.server.sh("%s feature enable db journaling", l.RBD()) // so an ordinary client's reads would take the guest's lock
	disks := diskXML(l.shared+"/a.raw", "raw", "hda", "") + diskXML(l.shared+"/b.qcow2", "qcow2", "hdb", "") + l.Disk("db")
	here.adopt(strings.NewReplacer("'vda'", "'hdc'", "'virtio'", "'ide'").Replace(disks))
	l.awaitOnDisk("db", 3*fleet.MiB, 3*fleet.MiB)
	here.sh("printf A | dd of=%s/a.raw bs=1 seek=1024 conv=notrunc", l.shared)
	l.eventually("the guest has stopped reading", func() bool { return strings.HasSuffix(here.console("db"), "AA") })
	addBallast(t, here.pids(qemuProgram)[0], hoarder)
	l.moveUntilFilled("db", 3*fleet.MiB)

	// The notes have followed the guest. Those of one disk now turn false.
	l.awaitOnDisk("db", 3*fleet.MiB, 3*fleet.MiB)
	replaceBlocks := func() { here.sh("dd if=/dev/urandom of=%s/a.raw bs=512 seek=128 count=2048 conv=notrunc", l.shared) }
	replaceBlocks()
	l.moveUntilFilled("db", 2*fleet.MiB)

	// A prepared copy lacks what the guest then reads. How much of that a refresh has sent is a matter of timing.
	home := l.hosts[l.vm("db").Host]
	tell := func(letter string, ticks int) {
		here.sh("printf %s | dd of=%s/a.raw bs=1 seek=1024 conv=notrunc", letter, l.shared)
		l.eventually("the guest has seen "+letter, func() bool { return strings.HasSuffix(home.console("db"), strings.Repeat(letter, ticks)) })
	}
	tell("R", 2)
	l.awaitOnDisk("db", 3*fleet.MiB, 3*fleet.MiB) // so its new host has attached the probe
	tell("A", 2)
	l.ferry("drain", home.name, "--prepare")
	replaceBlocks()
	tell("R", 3)
	tell("A", 40)
	addBallast(t, home.pids(qemuProgram)[0], hoarder)
	t.Log("the catch-up has saved", l.savedBy("drain", home.name))
	l.hosts[l.vm("db").Host].awaitTicks("db")
	readers := []string{"ferry-disk-reader", "/usr/bin/python3\x00-I"}
	l.eventually("the readers have ended", func() bool { return len(here.pids(readers...))+len(there.pids(readers...)) == 0 })
	if shutOut := l.server.sh("%s", l.Blocklist()); shutOut != "" {
		t.Errorf("Ceph has had to shut out\n%s", shutOut)
	}
}

func TestAGuestIsFilledFromItsLocalDiskWithNoShareOfTheStorage(t *testing.T) {
	l := newLab(t, `
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB, drives: true}
vms: [{group: idle, at: [r0], memory: 16MiB}]`).up()
	l.ferry("storage", "--spare", "0")
	raw := filepath.Join(filepath.Dir(l.file), "guest.raw")
	writeCachersDisk(t, raw, 1)
	must.Do(t, exec.Command("qemu-img", "convert", "-O", "qcow2", raw, l.onDrive("r0h0", "guest.qcow2")).Run())
	disk := filepath.Join(l.dir, "nodes/local/guest.qcow2")
	l.ferry("vm", "create", "guest", "--at", "r0h0", "--memory", "64MiB", "--max-silence", "5s", "--disk", disk)
	l.awaitOnDisk("guest", cachedPerDisk, cachedPerDisk)
	addBallast(t, l.hypervisorOf("guest"), cacher)
	l.moveUntilFilled("guest", cachedPerDisk)
}
