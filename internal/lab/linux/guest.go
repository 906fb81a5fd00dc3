package linux

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/standin"
	"github.com/tallowmere/ferry/internal/vm/standin/guest"
)

const (
	// Verb is the hidden verb that must call Init.
	Verb = "lab-guest"

	// MinMemory holds the kernel, and the initrd both packed and unpacked.
	MinMemory = 192 * fleet.MiB

	// kernelOptions leave out what the guest has no use for: an emulator has to
	// translate all the code between a request and its reply again after each
	// move.
	kernelOptions = "console=ttyS0 quiet tsc=reliable no_timer_check rootfstype=ramfs " +
		"ipv6.disable=1 lsm=capability audit=0 psi=0 cgroup_disable=memory,cpu,io noautogroup nowatchdog " +
		"transparent_hugepage=never cryptomgr.notests init_on_alloc=0 hardened_usercopy=off randomize_kstack_offset=off"

	// oneCPU leaves the others for init to start, once the devices are set up.
	// QEMU 7.2's emulator can crash if one CPU moves a device's registers while
	// another runs, or hang if one patches code that another is translating, and a
	// booting kernel does much of both. The last two options spare it the patches
	// that starting a CPU would bring.
	oneCPU = " maxcpus=1 noreplace-smp no_ipi_broadcast=1"

	// spare is the memory left to the kernel, for packets and page tables.
	spare = 24 * fleet.MiB
)

type orders struct {
	Name        string
	Workload    fleet.Workload
	FlushedCPUs int `json:",omitzero"` // see flushTLB
}

// Guest boots the image to run a workload, with a CPU for each of its writers
// and one for its network.
func (i Image) Guest(name string, w fleet.Workload) fleet.Guest {
	g := fleet.DefaultGuest
	g.Kernel, g.Initrd, g.CPUs = i.Kernel, i.Initrd, max(1+max(1, guest.Writers(w.Dirty)), i.LeastCPUs)
	if i.tiny {
		g.CPUs = max(1, i.LeastCPUs)
		return g
	}
	o := orders{Name: name, Workload: w}
	if i.FlushesTLB {
		o.FlushedCPUs = g.CPUs
	}
	text, _ := json.Marshal(o) // a scenario's numbers are finite
	isolation := " pti=off mitigations=off"
	if i.Isolated {
		isolation = fmt.Sprint(" pti=on nohz_full=", g.CPUs-1)
	}
	g.Cmdline = kernelOptions + oneCPU + isolation + " workload=" + base64.RawURLEncoding.EncodeToString(text)
	return g
}

// Init is the guest's first process. It gives the workload all the memory that
// Linux has left, so a workload's shares are of that.
func Init(encoded string) error {
	var o orders
	text, err := base64.RawURLEncoding.DecodeString(encoded)
	if err == nil {
		err = json.Unmarshal(text, &o)
	}
	if err != nil {
		return fmt.Errorf("read the workload on the kernel's command line: %w", err)
	}
	available, err := availableMemory()
	if err != nil {
		return err
	}
	for cpu := range o.FlushedCPUs {
		go func() { panic(flushTLB(cpu)) }()
	}
	disk := "/dev/vda"
	if _, err := os.Stat(disk); err != nil {
		disk = ""
	}
	return standin.RunOnLinux(o.Name, o.Workload, (available-spare-available/128)/fleet.MiB*fleet.MiB, disk)
}

// flushTLB has one CPU flush its whole TLB twenty times a second, and returns only an error. Linux
// does that when it unmaps a range of more than 33 pages.
func flushTLB(cpu int) error {
	runtime.LockOSThread()
	var only unix.CPUSet
	only.Set(cpu)
	scratch, err := unix.Mmap(-1, 0, 128*fleet.PageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	for err = errors.Join(err, unix.SchedSetaffinity(0, &only)); err == nil; time.Sleep(50 * time.Millisecond) {
		scratch[0], scratch[len(scratch)-1] = 1, 1
		err = unix.Madvise(scratch, unix.MADV_DONTNEED_LOCKED)
	}
	return err
}

func availableMemory() (fleet.Bytes, error) {
	var kib fleet.Bytes
	info, err := os.ReadFile("/proc/meminfo")
	if err == nil {
		_, after, _ := strings.Cut(string(info), "MemAvailable:")
		_, err = fmt.Sscan(after, &kib)
	}
	return kib * fleet.KiB, err
}
