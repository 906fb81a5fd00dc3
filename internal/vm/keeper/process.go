package keeper

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// ProcessName is the name by which a keeper is started.
const ProcessName = "ferry-keeper"

// Any program that can launch a keeper can be one. Taking over here, and not
// in main, spares each launch the set-up of the rest of the binary. It also
// keeps us on the main thread, which traces a hypervisor as it starts.
func init() {
	if os.Args[0] == ProcessName {
		keep()
		unix.Exit(0) // os.Exit would idle for a second under the race detector
	}
}

// keep is the life of a keeper.
func keep() {
	ignoreStraySignals()
	dumpStacksOnQuit()
	var o order
	orders := ipc.New(os.Stdin)
	files, err := orders.Receive(&o)
	k := new(keeper)
	switch {
	case err != nil || len(files) == 0:
		return
	case o.Reattach:
		if err := k.reattach(stateFile{files[0]}, o.Agent, orders); err != nil {
			_ = orders.Send(greeting{Error: err.Error()}) // the agent may have gone
			return
		}
		if k.unattended = o.Agent == noAgent; o.Agent <= 0 {
			k.greetNew(orders)
		} else {
			k.greet(orders)
		}
	case len(files) < 3:
		return
	default:
		if err := k.start(o, files); err != nil {
			if agent, gone := ipc.Accept(k.listener); gone == nil {
				_ = agent.Send(greeting{Error: err.Error()}) // the agent may have gone
			}
			if !k.saved.inFile { // or else the hypervisor outlives this keeper, and the files lead to it
				k.removeFiles()
			}
			return
		}
	}

	priority.FindGroup()
	priority.SetRealtime()
	k.serve()
	defer k.removeFiles()              // no sooner, since a keeper that panics leaves them to its successor
	priority.ResetProcess(os.Getpid()) // any of its threads may be the last, which unmaps all its memory
	if k.gate.state == fleet.Released {
		priority.YieldFor(k.machine.Spec.Memory) // the VM runs elsewhere, and others here are on their way out
	}

	how := k.driver.Wait()
	if k.keepsMemory {
		return
	}
	if k.destroyed {
		_ = k.driver.Memory().Clear() // frees it here and now, whoever still holds the file
		return
	}
	causes := append([]string{"the hypervisor " + how}, k.driver.ExitDetails()...)
	if k.wasShutDown() {
		if err := k.noteStop(); err != nil {
			causes = append(causes, "the keeper could not note that the VM was shut down: "+err.Error())
		}
	}
	if k.agent != nil {
		_ = k.agent.Send(reply{Died: strings.Join(causes, "; ")}) // the agent may have gone
	}
}

// removeFiles is for a copy that has ended.
func (k *keeper) removeFiles() {
	_ = k.saved.file.clear() // or else another keeper finds that the hypervisor has ended
	removeFiles(k.order.Socket)
}

func (k *keeper) watchSelf() (err error) {
	if k.hostShutdown, err = watchForHostShutdown(); err != nil {
		return err
	}
	self, err := unix.PidfdOpen(os.Getpid(), unix.PIDFD_NONBLOCK)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	k.self = os.NewFile(uintptr(self), "keeper")
	return nil
}

// start takes the files that came with the order.
func (k *keeper) start(o order, files []*os.File) (err error) {
	k.order, k.machine = o, o.Machine
	k.machine.TAP, k.listener, k.saved.file = files[0], files[1], stateFile{files[2]}
	if len(files) > 3 {
		k.machine.Memory = files[3]
	}
	if err := k.saved.file.lock(); err != nil {
		return err
	}
	if k.saved.store, err = ipc.NewDescriptorStore(); err != nil {
		return err
	}
	k.machine.Store, k.machine.Reexport, k.machine.NotePowerOff = k.saved.store.File(), k.reexport, k.notePowerOff
	k.gate, k.seenRunning = gate{state: fleet.Staged, label: o.Label}, !o.Machine.Staged
	if err := k.watchSelf(); err != nil {
		return err
	}
	if k.driver, err = backends[k.machine.Spec.Hypervisor].Start(k.machine); err != nil {
		return err
	}
	k.steerOOMKiller()
	if k.machine.Staged {
		k.rehearseSaving()
		return nil
	}
	return k.resume(k.gate.label)
}
