package keeper

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

const processName = "ferry-keeper"

// Any program that can launch a keeper can be one. Taking over here, and not
// in main, spares each launch the set-up of the rest of the binary. It also
// keeps us on the main thread, whose end is what kills the hypervisor.
func init() {
	if os.Args[0] == processName {
		keep()
		unix.Exit(0) // os.Exit would idle for a second under the race detector
	}
}

// keep is the life of a keeper.
func keep() {
	var o order
	files, err := ipc.New(os.Stdin).Receive(&o)
	if err != nil || len(files) != 2 {
		return
	}
	defer os.Remove(o.Socket)

	k := &keeper{machine: o.Machine, listener: files[1], gate: gate{state: fleet.Staged, label: o.Label}}
	k.machine.TAP = files[0]
	if err := k.start(); err != nil {
		if agent, gone := ipc.Accept(k.listener); gone == nil {
			agent.Send(greeting{Error: err.Error()})
		}
		return
	}

	priority.Hurry()
	k.serve()
	priority.Yield()

	how := k.driver.Process().Wait()
	if k.destroyed {
		// Free the memory here and now, whoever still holds the file.
		unix.Fallocate(int(k.machine.Memory.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, int64(k.machine.Spec.Memory))
	} else if k.agent != nil {
		k.agent.Send(reply{Died: strings.Join(append([]string{"its hypervisor " + how}, k.driver.ExitDetails()...), "; ")})
	}
}

func (k *keeper) start() (err error) {
	self, err := unix.PidfdOpen(os.Getpid(), unix.PIDFD_NONBLOCK)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	k.self = os.NewFile(uintptr(self), "keeper")

	if k.machine.Memory, err = newMemory(k.machine.Spec); err != nil {
		return err
	}
	if k.driver, err = startHypervisor(k.machine); err != nil {
		return err
	}
	p := k.driver.Process()
	region := memory.Region{File: k.machine.Memory, Faults: p.Faults, Pid: p.Pid, Base: p.Base, Size: k.machine.Spec.Memory}
	if err := memory.Register(region); err != nil || k.machine.Staged {
		return err
	}
	return k.resume(k.gate.label)
}

// newMemory makes a VM's memory. Its size is sealed, or a guest that broke into
// its hypervisor could shrink it under the agent's feet.
func newMemory(spec fleet.Spec) (*os.File, error) {
	fd, err := unix.MemfdCreate(hypervisor.MemoryName, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err == nil {
		err = unix.Ftruncate(fd, int64(spec.Memory))
	}
	if err == nil {
		_, err = unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
	}
	if err != nil {
		return nil, fmt.Errorf("make %v of memory: %w", spec.Memory, err)
	}
	return os.NewFile(uintptr(fd), hypervisor.MemoryName), nil
}
