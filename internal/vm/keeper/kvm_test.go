package keeper

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/memory"
	"github.com/tallowmere/ferry/internal/vm/qemu"
)

// sweeping is a KVM guest that reads 16,384 pages again and again, and writes to the 1,024 of
// them whose addresses have none of the mask's bits. It counts its sweeps.
func sweeping(b *testing.B, mask uint32) fleet.Spec {
	code := []byte{
		0xfa, 0x31, 0xc0, 0x8e, 0xd8, 0xb0, 0x02, 0xe6, 0x92, // cli; ds = 0; enable A20
		0x0f, 0x01, 0x16, 0x70, 0x7c, // lgdt [0x7c70]
		0x0f, 0x20, 0xc0, 0x0c, 0x01, 0x0f, 0x22, 0xc0, // enter protected mode
		0xb8, 0x08, 0x00, 0x8e, 0xd8, // ds = all of memory
		0x66, 0xbb, 0, 0, 0, 0x04, // sweep: ebx = 64 MiB
		0x67, 0x8a, 0x03, // page: al = [ebx]
		0x66, 0xf7, 0xc3, 0, 0, 0, 0, 0x75, 0x03, 0x67, 0xfe, 0x03, // unless ebx & mask, increment [ebx]
		0x66, 0x81, 0xc3, 0, 0x10, 0, 0, // ebx += 4096
		0x66, 0x81, 0xfb, 0, 0, 0, 0x08, 0x72, 0xe1, // to page, while ebx < 128 MiB
		0x66, 0xff, 0x06, 0x00, 0x80, 0xeb, 0xd4, // count, and sweep again
	}
	binary.LittleEndian.PutUint32(code[39:], mask)
	sector := make([]byte, 0x80)
	copy(sector, code)
	copy(sector[0x68:], []byte{0xff, 0xff, 0, 0, 0, 0x92, 0xcf, 0, 0x0f, 0, 0x60, 0x7c, 0, 0}) // a segment, and its table's address
	spec := counting(b)
	spec.Memory = 128 * fleet.MiB
	spec.Guest.Accelerator = fleet.KVM
	spec.Guest.CPU = "Nehalem,-vme,-cx16" // which an emulated host can offer
	disk := must.Get(os.OpenFile(spec.Guest.Disk, os.O_WRONLY, 0))
	defer disk.Close()
	must.Get(disk.Write(sector))
	return spec
}

// kvmStatistic reads one of KVM's counts for a QEMU, from debugfs.
func kvmStatistic(pid int, name string) float64 {
	paths := must.Get(filepath.Glob(fmt.Sprintf("/sys/kernel/debug/kvm/%d-*/%s", pid, name)))
	return must.Get(strconv.ParseFloat(strings.TrimSpace(string(must.Get(os.ReadFile(paths[0])))), 64))
}

// BenchmarkKVMFaults counts the faults that a guest takes in each pass of a move. It needs
// KVM, and gives counts that hold on an emulated host too.
func BenchmarkKVMFaults(b *testing.B) {
	for pattern, mask := range map[string]uint32{"together": 0x3c00000, "scattered": 0xf000} {
		b.Run(pattern+"/ferry", func(b *testing.B) { countFerrysFaults(b, sweeping(b, mask)) })
		b.Run(pattern+"/qemu", func(b *testing.B) { countQEMUsFaults(b, sweeping(b, mask)) })
	}
}

func countFerrysFaults(b *testing.B, spec fleet.Spec) {
	r := start(b, spec, false)
	region := r.Memory()
	awaitSweep := func() {
		for from := r.count(); r.count() < from+2; {
			time.Sleep(10 * time.Millisecond)
		}
	}
	faultsIn := func(do func()) float64 {
		before := kvmStatistic(region.Pid, "pf_taken")
		do()
		awaitSweep()
		return kvmStatistic(region.Pid, "pf_taken") - before
	}
	restore := func() {
		idle := must.Get(memory.Track(region))
		defer idle.Close()
		must.Do(b, idle.Restore(region.Whole()))
	}
	awaitSweep()
	faultsIn(restore)
	hugeBefore, atRest := kvmStatistic(region.Pid, "pages_2m"), faultsIn(func() {})

	tracker := must.Get(memory.Track(region))
	defer tracker.Close()
	first := faultsIn(func() { must.Do(b, tracker.Protect(region.Whole())) })
	var later float64
	for b.Loop() {
		later += faultsIn(func() {
			for stripe := range region.Whole().Pieces(512) {
				must.Get(tracker.Harvest(stripe, nil))
			}
		})
	}
	b.ReportMetric(faultsIn(restore), "faults-to-restore")
	b.ReportMetric(hugeBefore, "huge-pages-before")
	b.ReportMetric(kvmStatistic(region.Pid, "pages_2m"), "huge-pages-after")
	b.ReportMetric(atRest, "faults-at-rest")
	b.ReportMetric(first, "faults-at-first")
	b.ReportMetric(later/float64(b.N), "faults/pass")
}

// countQEMUsFaults migrates the guest to nowhere, slowly enough for a sweep in each pass.
func countQEMUsFaults(b *testing.B, spec fleet.Spec) {
	c := qemu.NewCommandLine(spec, guestfile.Anywhere)
	c.Add("-object", fmt.Sprintf("memory-backend-ram,id=ram,size=%d", spec.Memory), "-netdev", "hubport,id=net,hubid=0")
	c.Add("-drive", "if=virtio,format=raw,file="+spec.Guest.Disk)
	socket := must.Get(c.AddMonitor())
	must.Do(b, c.Start())
	defer c.Wait()
	defer c.Process.Kill()
	monitor := must.Get(qemu.NewMonitor(socket, func(qemu.Event) {}))
	must.Do(b, monitor.Run(qemu.Command{Name: "cont"}))
	for kvmStatistic(c.Process.Pid, "pages_4k")+512*kvmStatistic(c.Process.Pid, "pages_2m") < 16384 {
		time.Sleep(10 * time.Millisecond)
	}
	must.Do(b, monitor.Run(
		qemu.Command{Name: "getfd", Arguments: qemu.Object{"fdname": "nowhere"}, File: must.Get(os.OpenFile(os.DevNull, os.O_WRONLY, 0))},
		qemu.Command{Name: "migrate-set-parameters", Arguments: qemu.Object{"downtime-limit": 1, "max-bandwidth": 1 << 20}},
		qemu.Command{Name: "migrate", Arguments: qemu.Object{"uri": "fd:nowhere"}},
	))
	awaitPass := func() {
		var status struct {
			RAM struct {
				Passes int `json:"dirty-sync-count"`
			}
		}
		query := func() int {
			must.Do(b, monitor.Run(qemu.Command{Name: "query-migrate", Result: &status}))
			return status.RAM.Passes
		}
		for from := max(query(), 1); query() <= from; {
			time.Sleep(10 * time.Millisecond)
		}
	}
	awaitPass()
	awaitPass()
	before := kvmStatistic(c.Process.Pid, "pf_taken")
	for b.Loop() {
		awaitPass()
	}
	b.ReportMetric((kvmStatistic(c.Process.Pid, "pf_taken")-before)/float64(b.N), "faults/pass")
}
