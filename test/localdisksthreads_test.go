package test

import (
	"flag"
	"fmt"
	"testing"

	"golang.org/x/sys/unix"
	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/system/must"
)

var threadedMoves = flag.Int("threaded-moves", 20, "how often to move each domain whose local disks have I/O threads")

// A diskTuning applies to both local disks of a flushingDomain.
type diskTuning struct {
	cache, io string
	queues    uint
	pinned    bool // QEMU's main thread and its I/O threads share one core
}

func TestLocalDisksWithIOThreadsKeepEveryFlushedWrite(t *testing.T) {
	moveTunedDisks(t, diskTuning{"none", "native", 4, true}, 2)
}

func TestLocalDisksKeepEveryFlushedWriteInEachModeOfIO(t *testing.T) {
	t.Parallel()
	for _, tuning := range []diskTuning{
		{"none", "native", 4, true},
		{"none", "io_uring", 1, false},
		{"none", "threads", 2, false},
		{"directsync", "native", 1, false},
		{"directsync", "threads", 4, true},
		{"writeback", "threads", 1, true},
		{"writeback", "io_uring", 4, false},
		{"writethrough", "threads", 2, false},
		{"writethrough", "io_uring", 1, true},
		{"unsafe", "threads", 4, false},
	} {
		t.Run(tuning.cache+"-"+tuning.io, func(t *testing.T) { moveTunedDisks(t, tuning, *threadedMoves) })
	}
}

// A record that one move loses stays lost, so the disks are read only at the end.
func moveTunedDisks(t *testing.T, tuning diskTuning, moves int) {
	d := newFlushingDomain(t, tuning.apply)
	host, other := "r0h0", "r1h0"
	for range moves {
		d.ferry("move", "db-0", "--to", other, "--deadline", "2m")
		host, other = other, host
		d.awaitNewFlushes()
	}
	if tuning.cache == "unsafe" { // which promises nothing after a power cut
		must.Get(d.virshOn(host, "destroy", "db-0"))
	} else {
		d.ferry("lab", "power", "off", host, other)
		d.ferry("lab", "power", "on", host, other)
	}
	d.wantDisksOnlyOn(host, other)
	d.qemuImg("check", "-r", "leaks", d.onDrive(host, "log.qcow2")) // a QEMU that is killed may leak clusters
}

func (tuning diskTuning) apply(definition *libvirtxml.Domain) {
	definition.IOThreads = uint(len(imagesOfDomain))
	pins := &libvirtxml.DomainCPUTune{EmulatorPin: &libvirtxml.DomainCPUTuneEmulatorPin{CPUSet: firstAllowedCore()}}
	for i, disk := range definition.Devices.Disks[1:] {
		thread := uint(i + 1)
		disk.Driver.Cache, disk.Driver.IO, disk.Driver.Queues, disk.Driver.IOThread = tuning.cache, tuning.io, &tuning.queues, &thread
		pins.IOThreadPin = append(pins.IOThreadPin, libvirtxml.DomainCPUTuneIOThreadPin{IOThread: thread, CPUSet: pins.EmulatorPin.CPUSet})
	}
	if tuning.pinned {
		definition.CPUTune = pins
	}
}

func firstAllowedCore() string {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // cannot fail for the calling thread
	core := 0
	for !allowed.IsSet(core) {
		core++
	}
	return fmt.Sprint(core)
}
