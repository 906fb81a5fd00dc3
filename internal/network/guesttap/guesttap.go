// Package guesttap joins a hypervisor's TAP to a VM's port, and holds frames in front of
// it during a pause.
//
//	forwarder ── port ──┬── to_guest ───► the guest's TAP ── hypervisor, or vhost-net
//	                    │ ◄─ from_guest ──
//	                    └── the port's own queue, while frames are held
//
// A stopped hypervisor still takes frames from its TAP, and they would be lost with its copy
// of the VM. So before a pause new frames are kept in the port, and the guest runs on until
// it has taken all that were on their way. Every frame is then either in the guest's memory
// or in the port, from where Release gives it to the guest, or the forwarder to the VM's next
// host. No frame is ever in two places, so none can be delivered twice.
//
// While a guest runs and keeps up, its frames pass through no process. The package knows
// nothing of any hypervisor, except that it reads a queue's next frame only after it has
// given the guest the earlier ones.
package guesttap

//go:generate go tool bpf2go -target bpfel -output-stem splice kernel splice.c -- -mcpu=v3 -Wall -Werror -I/usr/include/x86_64-linux-gnu
//go:generate sh -c "sha256sum splice.c splice_bpfel.go splice_bpfel.o >splice.sha256"

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/namespace"
)

// NamePrefix begins the name of every TAP that New makes.
const NamePrefix = "guest"

// Group is the kernel's group of interfaces to which every such TAP belongs, as does every port.
// The forwarder keeps the host's own processes from sending into any of those.
const Group = 4789

// A TAP is the device on which a hypervisor sends and receives one NIC's frames. A new one
// holds them until Release. Its methods are called one at a time, except for LastSent and
// LongestWait.
type TAP struct {
	port   int   // a descriptor of the port's TAP, which reads bare frames
	queues []int // descriptors of the guest's TAP
	index  int   // of the guest's TAP

	links  *netlink.Handle
	kernel kernelObjects
	mapped []byte
	state  *state
	direct int // a packet socket whose frames go to the guest
	behind int // and one whose frames wait in the port

	drain   drain
	hearing hearing

	mu       sync.Mutex // held while frames are replayed
	released bool
	closed   bool
	replay   replay
	wakeup   int // an eventfd, for the goroutine that replays
	replayer sync.WaitGroup
}

// state is struct state in splice.c.
type state struct {
	flow                                     atomic.Uint64
	lastSent                                 atomic.Uint64
	answersWanted, waitingSince, longestWait atomic.Uint64
}

// The parts of state.flow.
const (
	holding  = 1
	underWay = 1<<32 - 2
)

// Options describe a TAP that New makes.
type Options struct {
	Queues   int
	Offloads bool // each frame comes after a virtio-net header
}

// New makes a TAP for a hypervisor that has yet to start, in the network namespace of port,
// which is the file of a VM's port. The caller keeps port.
func New(port *os.File, options Options) (*TAP, error) { return join(port, options, nil) }

// Rejoin takes over the queues of a TAP that another process made, and has not closed. As with a
// new one, frames are held until Release.
func Rejoin(port *os.File, queues []int) (*TAP, error) { return join(port, Options{}, queues) }

func join(port *os.File, options Options, queues []int) (*TAP, error) {
	t := &TAP{port: -1, queues: queues, direct: -1, behind: -1, wakeup: -1}
	if err := t.open(port, options); err != nil {
		t.Close()
		return nil, fmt.Errorf("connect the guest's TAP: %w", err)
	}
	t.replayer.Go(t.keepReplaying)
	return t, nil
}

func (t *TAP) open(port *os.File, options Options) (err error) {
	if t.port, err = duplicate(port); err != nil {
		return err
	}
	if t.wakeup, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return os.NewSyscallError("eventfd", err)
	}
	ns, err := namespaceOf(t.port)
	if err != nil {
		return err
	}
	defer ns.Close()
	return namespace.Inside(ns, func() (err error) {
		if t.queues == nil {
			if t.queues, err = makeQueues(options); err != nil {
				return err
			}
		}
		return t.splice()
	})
}

// splice runs in the port's namespace.
func (t *TAP) splice() (err error) {
	if t.links, err = netlink.NewHandle(unix.NETLINK_ROUTE); err != nil {
		return err
	}
	port, noPort := linkOf(t.links, t.port)
	guest, noGuest := linkOf(t.links, t.queues[0])
	if err := errors.Join(noPort, noGuest); err != nil {
		return err
	}
	t.index = guest.Attrs().Index
	if err := t.load(port.Attrs().Index); err != nil {
		return fmt.Errorf("load the eBPF programs: %w", err)
	}
	if t.direct, err = packetSocket(port, directMark); err != nil {
		return err
	}
	if t.behind, err = packetSocket(port, heldMark); err != nil {
		return err
	}
	t.steerByHash()
	// The guest's frames are claimed before its TAP is up, so the host never hears one.
	if err := attach(t.links, guest, netlink.HANDLE_MIN_INGRESS, t.kernel.FromGuest); err != nil {
		return err
	}
	if err := setUp(t.links, guest); err != nil {
		return err
	}
	if err := t.links.LinkSetMTU(port, largestMTU); err != nil { // or it would refuse to replay a jumbo frame
		return fmt.Errorf("raise the MTU of %s: %w", port.Attrs().Name, err)
	}
	return attach(t.links, port, netlink.HANDLE_MIN_EGRESS, t.kernel.ToGuest)
}

func (t *TAP) load(portIndex int) error {
	spec, err := loadKernel()
	if err != nil {
		return err
	}
	err = errors.Join(
		spec.Variables["port"].Set(uint32(portIndex)),
		spec.Variables["guest"].Set(uint32(t.index)),
		spec.Variables["direct_mark"].Set(uint32(directMark)),
		spec.Variables["held_mark"].Set(uint32(heldMark)),
		spec.Variables["prompt_answer"].Set(uint64(promptAnswer)),
	)
	if err != nil {
		return err
	}
	if err := spec.LoadAndAssign(&t.kernel, &ebpf.CollectionOptions{}); err != nil {
		return err
	}
	t.mapped, err = unix.Mmap(t.kernel.Shared.FD(), 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	t.state = (*state)(unsafe.Pointer(&t.mapped[0]))
	t.state.flow.Store(holding)
	return nil
}

// Queues returns the descriptors to give the hypervisor. They are valid until Close.
func (t *TAP) Queues() []int { return t.queues }

// Close leaves frames held or passing, as they are. It does not wait for the kernel to remove
// the TAP, which takes tens of milliseconds.
func (t *TAP) Close() {
	t.mu.Lock()
	t.closed = true
	t.mu.Unlock()
	t.wake()
	t.replayer.Wait()
	if t.links != nil {
		t.links.Close()
	}
	t.kernel.Close()
	_ = unix.Munmap(t.mapped) // fails only if nothing was mapped
	go closeAll(append([]int{t.port, t.wakeup, t.direct, t.behind}, t.queues...))
}
