package qemu

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/memory"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

// Start returns once QEMU is ready to boot the guest or, if staged, to load it.
// After an error, it is left to the end of the calling process to clear up.
func Start(m hypervisor.Machine) (hypervisor.Driver, error) {
	d := &driver{machine: m, empty: m.Staged, route: route{maxSilence: m.Spec.Policy.MaxSilence}}
	var err error
	if d.witness, err = witness.Create(m.Witness, m.Spec.Name); err != nil {
		return nil, err
	}
	if path := m.Spec.Guest.Disk; path != "" {
		if d.disk, err = disk.Open(m.GuestDirs, path, m.Spec.Guest.DiskID, m.Staged); err != nil {
			return nil, err
		}
	}
	if d.console, d.serial, err = hypervisor.NewConsole(); err != nil {
		return nil, err
	}
	if d.stderr, err = newLog("errors"); err != nil {
		return nil, err
	}
	ram, err := m.OpenMemory()
	if err != nil {
		return nil, err
	}
	if ram.HugePages, err = allowHugePagesIfProved(); err != nil {
		return nil, err
	}
	if err := d.start(ram); err != nil {
		return nil, fmt.Errorf("start QEMU: %w: %s", err, tail(d.stderr))
	}
	if d.witness != nil {
		go d.network.keepWitnessCurrent(d.witness)
	}
	return d, nil
}

// allowHugePagesIfProved tests whether the kernel tracks writes to huge pages. If it does not, no
// child of this process gets any, although QEMU asks for them.
func allowHugePagesIfProved() (allowed bool, err error) {
	if memory.TestHugePages() == nil {
		return true, nil
	}
	if err := unix.Prctl(unix.PR_SET_THP_DISABLE, 1, 0, 0, 0); err != nil {
		return false, fmt.Errorf("keep QEMU off huge pages, in which this kernel may miss writes: %w", err)
	}
	return false, nil
}

// UnloadDevices starts another QEMU on the same memory, because one process takes an
// incoming migration only once.
func (d *driver) UnloadDevices() error {
	used := d.Process
	used.Kill()
	used.Wait()
	d.monitor.socket.Close()
	d.closeStream()
	d.empty, d.migration, d.stopped = true, "", time.Time{}
	if err := d.start(used.Memory()); err != nil {
		d.Process.Kill()
		d.Process.Wait()
		d.Process = used // which has ended, and so the keeper will
		return fmt.Errorf("start QEMU again: %w: %s", err, tail(d.stderr))
	}
	used.Close()
	_ = d.Memory().MapAllocated() // or the guest maps each page as it first touches it
	return nil
}

func (d *driver) start(ram memory.Region) error {
	m := d.machine
	if err := d.network.connect(m); err != nil {
		return err
	}
	d.installed = findInstallation()
	monitor, shell, err := d.spawn(m, ram.File)
	defer shell.Close()
	if err != nil {
		return err
	}
	traced, err := traceFromExec(d.Process, shell)
	if err == nil {
		err = traced.limitFileSize(d.largestFile())
	}
	if err == nil {
		ram.Faults, err = traced.takeFaults()
	}
	if err != nil {
		return fmt.Errorf("set up QEMU's process: %w (the agent needs CAP_SYS_PTRACE)", err)
	}
	if d.monitor, err = NewMonitor(monitor, d.handleEvent); err != nil {
		return err
	}
	capability := func(name string) Object { return Object{"capability": name, "state": true} }
	err = d.monitor.Run(
		Command{Name: "migrate-set-capabilities", Arguments: Object{"capabilities": []Object{
			capability("events"),
			capability("x-ignore-shared"), // leave memory to us
		}}},
		// The guest's place is announced by its route, so QEMU need not broadcast it.
		// This is safe only beside guest_announce=off: see netDevice.
		Command{Name: "migrate-set-parameters", Arguments: Object{"announce-rounds": 0, "max-bandwidth": 1 << 40}},
		// With any other limit QEMU might stop the guest at once, and send the ROMs afterwards.
		Command{Name: "migrate-set-parameters", Arguments: Object{"downtime-limit": 0}},
	)
	if err == nil && m.Staged {
		err = d.beginMigration("migrate-incoming") // which waits for LoadDevices
	} else if err == nil && errors.As(d.checkDiskLoaded(), new(Refusal)) {
		err = errRuined // as QEMU read the first sector, when no event could tell of that
	}
	if err != nil {
		return err
	}
	d.restDisk()
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", d.Pid))
	if err != nil {
		return err
	}
	if m.Staged {
		d.installed.addLibraries(string(maps))
		touchCodeBuffers(d.Pid, string(maps), m.Spec.Guest.CPUs)
	}
	d.setRealtime()
	if ram.Base, err = findMemory(string(maps)); err != nil {
		return err
	}
	if d.disk != nil {
		if d.calls, err = traced.delegateCalls(d.disk, ram.Base, ram.Size); err != nil {
			return fmt.Errorf("filter QEMU's calls to the storage: %w", err)
		}
	}
	return d.AttachMemory(ram, m.Staged)
}

// largestFile has room for the image, for QEMU's errors, and for the dirty log that it shares with vhost-net.
func (d *driver) largestFile() int64 {
	largest := int64(fleet.MiB + d.machine.Spec.Memory/fleet.PageSize)
	if d.disk != nil {
		largest = max(largest, d.disk.LargestSize())
	}
	return largest
}

// spawn starts the process that is to become QEMU.
func (d *driver) spawn(m hypervisor.Machine, ram *os.File) (monitor *os.File, shell launcher, err error) {
	c := NewCommandLine(m.Spec, m.GuestDirs)
	defer func() { ipc.CloseAll(c.ExtraFiles) }()
	if shell, err = c.addLauncher(); err != nil {
		return nil, shell, err
	}
	c.Add("-object", fmt.Sprintf("memory-backend-file,id=ram,share=on,size=%d,align=%d,mem-path=/proc/self/fd/%d", m.Spec.Memory, memory.HugePageSize, c.lend(int(ram.Fd()))))
	c.Add(onlyMigratable, "-no-shutdown") // see notePoweredOff
	c.addNetdev(m.Spec.Guest, d.network.tap)
	if m.Staged {
		c.Add("-incoming", "defer")
	}
	if d.disk != nil {
		if err := c.addDisk(d.disk, m.Dir); err != nil {
			return nil, shell, err
		}
	}
	monitor, noMonitor := c.AddMonitor()
	if err := errors.Join(c.Err(), noMonitor); err != nil {
		return nil, shell, err
	}

	c.Stdin, c.Stdout, c.Stderr = d.serial, d.serial, d.stderr
	c.SysProcAttr = &syscall.SysProcAttr{Credential: credential(m.Spec.Guest)}
	if c.SysProcAttr.Credential != nil {
		// QEMU is given all its sockets. A guest that breaks into it finds no network to send on.
		c.SysProcAttr.Cloneflags = syscall.CLONE_NEWNET
	}
	process, err := m.Spawn(c.Cmd)
	if err == nil {
		d.Process = process
	}
	return monitor, shell, err
}

// AddMonitor returns a socket for NewMonitor.
func (c *CommandLine) AddMonitor() (*os.File, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	theirs := c.Pass(os.NewFile(uintptr(ends[1]), "monitor"))
	c.Add("-chardev", fmt.Sprintf("socket,id=qmp,fd=%d", theirs), "-qmp", "chardev:qmp")
	return os.NewFile(uintptr(ends[0]), "monitor"), nil
}

func credential(g fleet.Guest) *syscall.Credential {
	id := uint32(hypervisor.GuestID())
	if id == 0 {
		return nil
	}
	user := &syscall.Credential{Uid: id, Gid: id}
	if group, ok := kvmGroup(); ok && g.Accelerator == fleet.KVM {
		user.Groups = []uint32{group}
	}
	return user
}

// findMemory returns where QEMU has mapped the start of the guest's memory.
func findMemory(maps string) (uintptr, error) {
	for line := range strings.Lines(maps) {
		if start, _, _ := strings.Cut(line, "-"); strings.Contains(line, "/memfd:"+hypervisor.MemoryName) {
			base, err := strconv.ParseUint(start, 16, 64)
			return uintptr(base), err
		}
	}
	return 0, errors.New("QEMU has not mapped the guest's memory")
}
