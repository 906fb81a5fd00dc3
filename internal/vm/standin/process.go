package standin

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/memory"
	"github.com/tallowmere/ferry/internal/vm/standin/guest"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

// ProcessName is the first word of a stand-in's command line. The second is its VM's name.
const ProcessName = "ferry-standin"

// Any program that can start a stand-in can be one: see hypervisor.Self.
func init() {
	if os.Args[0] != ProcessName {
		return
	}
	keeper := ipc.New(os.Stdin)
	m, err := powerOn(keeper)
	if err != nil {
		_ = keeper.Send(booted{Error: err.Error()}) // the keeper may have gone
		os.Exit(1)
	}
	// During init this goroutine is tied to its thread, and would pay for each
	// preemption with two thread switches. Another goroutine is not.
	go func() {
		m.run(keeper)
		os.Exit(0)
	}()
	select {}
}

// powerOn builds the machine, with its guest stopped, and reports to the keeper.
func powerOn(keeper *ipc.Conn) (*machine, error) {
	var b boot
	files, err := keeper.Receive(&b)
	if err != nil || len(files) != 3 {
		return nil, fmt.Errorf("received %d files of 3: %w", len(files), err)
	}
	// The keeper has tied the lifeline by now.
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, 0, 0, 0, 0); err != nil {
		return nil, os.NewSyscallError("prctl", err)
	}
	memfd, tap, stealPage := files[0], files[1], files[2]
	defer ipc.CloseAll(files)
	spec := b.Machine.Spec

	ram, err := memory.Region{File: memfd, Size: spec.Memory}.Map()
	if err != nil {
		return nil, err
	}
	// A real guest is on huge pages. A stand-in with zero pages is not, since those are to stay holes.
	onHugePages := spec.Workload.Fill.Zero == 0 && spec.Memory >= leastHugeMemory && memory.TestHugePages() == nil
	if !onHugePages {
		unix.Madvise(ram, unix.MADV_NOHUGEPAGE)
	}
	m := &machine{guest: guest.New(ram, spec.Name, spec.Workload), nic: spec.NIC}
	own, err := unix.Dup(ipc.Descriptor(tap))
	if err != nil {
		return nil, fmt.Errorf("take the TAP: %w", err)
	}
	m.tap.Store(int64(own))
	if m.stolen, err = mapStealPage(stealPage, unix.PROT_READ); err != nil {
		return nil, fmt.Errorf("map the steal page: %w", err)
	}
	if m.witness, err = witness.Create(b.Machine.Witness, spec.Name); err != nil {
		return nil, err
	}
	if m.witness != nil && spec.Memory <= witness.MaxArrival {
		if err := m.exposeMemory(memfd, spec.Memory); err != nil {
			return nil, err
		}
	}
	if m.disk, err = openDisk(spec, b.Machine.GuestDirs); err != nil {
		return nil, err
	}
	faults, err := memory.OpenFaults()
	if err != nil {
		return nil, err
	}
	defer faults.Close()

	if !b.Machine.Staged {
		runtime.GOMAXPROCS(runtime.NumCPU())
		if onHugePages {
			makeHuge(ram)
		}
		m.guest.Boot(func(pages []byte) { unix.Madvise(pages, unix.MADV_POPULATE_WRITE) })
	}
	priority.SetRealtime()
	if err := become(b.User); err != nil {
		return nil, fmt.Errorf("become user %d: %w", b.User, err)
	}
	m.startWriters()
	return m, keeper.Send(booted{Base: uintptr(unsafe.Pointer(&ram[0]))}, faults)
}

// leastHugeMemory is the smallest stand-in for which huge pages pay for their self-test. It is a guess.
const leastHugeMemory = 64 * fleet.MiB

// makeHuge allocates the memory on all cores, as the guest's boot would.
func makeHuge(ram memory.View) {
	const piece = 32 * memory.HugePageSize
	var allocating errgroup.Group
	allocating.SetLimit(runtime.NumCPU())
	for blocks := range slices.Chunk(ram, int(piece)) {
		allocating.Go(blocks.MakeHuge)
	}
	_ = allocating.Wait() // the boot allocates small pages where there are no huge ones
}

// exposeMemory keeps open the files from which a lab learns what the copy arrived with.
func (m *machine) exposeMemory(memfd *os.File, size fleet.Bytes) (err error) {
	if _, err := unix.Dup(int(memfd.Fd())); err != nil {
		return err
	}
	m.guest.Arrival, m.arrivalFile, err = witness.NewArrival(size)
	return err
}

// become gives up root for good.
func become(id int) error {
	if id == 0 {
		// A later keeper that is not root either must be able to take this process's store.
		_ = unix.Prctl(unix.PR_SET_PTRACER, unix.PR_SET_PTRACER_ANY, 0, 0, 0) // fails only where the kernel allows that anyway
		return nil
	}
	if err := syscall.Setgroups(nil); err != nil {
		return err
	}
	if err := syscall.Setgid(id); err != nil {
		return err
	}
	return syscall.Setuid(id)
}
