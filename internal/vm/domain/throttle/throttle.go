// Package throttle slows a domain's guest, by stalling its vCPUs for a millisecond at a time.
//
// No failure can leave the guest stalled. A helper process stops the vCPUs' threads with ptrace,
// which the kernel undoes when the helper ends. The helper ends when its orders stop coming. The
// kernel also kills the helper if one stall lasts too long, even while the helper is frozen.
package throttle

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

const processName = "ferry-domain-throttle"

// A Throttle stalls the guest of the QEMU with that process number. It is for one goroutine.
type Throttle struct {
	QEMU   int
	orders *os.File // nil unless the process has been started
}

// Set stalls the guest for a share of the time, until Lease has passed. Zero ends that at once.
func (t *Throttle) Set(share float64) error {
	if share <= 0 {
		t.End()
		return nil
	}
	if t.orders != nil && t.order(share) == nil {
		return nil
	}
	t.End()
	if err := t.start(); err != nil {
		return fmt.Errorf("start the throttle of the domain's guest: %w", err)
	}
	return t.order(share)
}

func (t *Throttle) order(share float64) error {
	_ = t.orders.SetWriteDeadline(time.Now().Add(Lease)) // a pipe takes one
	return binary.Write(t.orders, binary.NativeEndian, min(share, maxShare))
}

// End lets the guest run free, once any stall under way has ended.
func (t *Throttle) End() {
	if t.orders != nil {
		t.orders.Close()
		t.orders = nil
	}
}

func (t *Throttle) start() error {
	theirs, orders, err := os.Pipe()
	if err != nil {
		return err
	}
	defer theirs.Close()
	cmd := hypervisor.Self(processName, strconv.Itoa(t.QEMU))
	cmd.Stdin = theirs
	if err := cmd.Start(); err != nil {
		orders.Close()
		return err
	}
	go func() { _ = cmd.Wait() }() // the next order notices its end
	t.orders = orders
	return nil
}

// Any program that can throttle a guest can be the process that does, as with a keeper.
func init() {
	if os.Args[0] == processName {
		serve(os.Args[1])
		unix.Exit(0)
	}
}

func serve(qemu string) {
	runtime.LockOSThread() // a tracer is one thread
	priority.SetLowLatency()
	threads := findVCPUs(qemu)
	fuse, err := newFuse()
	if err != nil || len(threads) == 0 {
		return
	}
	var share float64
	var stalled time.Duration
	for expires, runsSince := time.Now().Add(Lease), time.Now(); time.Now().Before(expires); {
		// Each stall is paid for by how long it really was, so a late wake-up never takes the guest past its share.
		due := expires
		if share > 0 {
			due = runsSince.Add(time.Duration(min(float64(stalled)*(1-share)/share, float64(time.Hour))))
		}
		timeout := unix.NsecToTimespec(int64(max(min(time.Until(due), time.Until(expires)), 0)))
		if ready, _ := unix.Ppoll([]unix.PollFd{{Events: unix.POLLIN}}, &timeout, nil); ready > 0 {
			var order [8]byte
			if n, _ := unix.Read(0, order[:]); n < len(order) {
				return
			}
			share, expires = math.Float64frombits(binary.NativeEndian.Uint64(order[:])), time.Now().Add(Lease)
		} else if began := time.Now(); !began.Before(due) && began.Before(expires) {
			if fuse.set(longestStall) != nil || stall(threads) != nil || fuse.set(0) != nil {
				return
			}
			stalled, runsSince = time.Since(began), time.Now()
		}
	}
}

var vcpuName = regexp.MustCompile(`^(CPU \d+|ALL CPUs)/`)

// A thread is one of QEMU's.
type thread struct {
	id  int
	dir *os.File // which stays with this thread, whereas its number can be used again
}

func findVCPUs(qemu string) (threads []thread) {
	dirs, _ := filepath.Glob("/proc/" + qemu + "/task/*") // the pattern is well formed
	for _, path := range dirs {
		dir, err := os.Open(path)
		name, _ := os.ReadFile(path + "/comm") // the thread may have ended
		if err == nil && vcpuName.Match(name) {
			id, _ := strconv.Atoi(filepath.Base(path)) // the kernel named the directory
			threads = append(threads, thread{id, dir})
		}
	}
	return threads
}

// stall holds the threads only for one stall. In between, a tracer would delay each signal by which QEMU wakes a vCPU.
func stall(threads []thread) error {
	for _, t := range threads {
		err := unix.Faccessat(int(t.dir.Fd()), "comm", unix.F_OK, 0)
		if err == nil {
			err = unix.PtraceSeize(t.id)
		}
		if err == nil {
			err = unix.PtraceInterrupt(t.id)
		}
		if err != nil {
			return err
		}
	}
	for left := unix.NsecToTimespec(int64(stallLength)); unix.Nanosleep(&left, &left) == unix.EINTR; {
		// Each thread that stops sends this one SIGCHLD.
	}
	for _, t := range threads {
		var status unix.WaitStatus
		_, err := unix.Wait4(t.id, &status, unix.WALL, nil)
		for err == unix.EINTR {
			_, err = unix.Wait4(t.id, &status, unix.WALL, nil)
		}
		if err != nil {
			return err
		}
		var signal unix.Signal // that the thread was about to take
		if event := status >> 16; event == 0 && status.Stopped() {
			signal = status.StopSignal()
		}
		if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_DETACH, uintptr(t.id), 0, uintptr(signal), 0, 0); errno != 0 {
			return errno
		}
	}
	return nil
}

// A fuse is a timer of the kernel's that kills this process.
type fuse int32

func newFuse() (f fuse, err error) {
	event := struct { // struct sigevent, for SIGEV_SIGNAL
		_      uint64
		signal int32
		_      [13]int32
	}{signal: int32(unix.SIGKILL)}
	if _, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&f))); errno != 0 {
		return 0, errno
	}
	return f, nil
}

// set takes zero for never.
func (f fuse) set(after time.Duration) error {
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(after))}
	if _, _, errno := unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(f), 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0); errno != 0 {
		return errno
	}
	return nil
}
