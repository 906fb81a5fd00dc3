// Package namespace runs a function inside another network or mount namespace.
//
// Sockets and processes that the function makes stay there, but goroutines that it
// starts are never in it. Its thread comes back, and lives on: a child's
// parent-death signal is tied to it. What is in the namespace is left to the caller.
package namespace

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Current is the path of the namespace that the calling thread is in.
const Current = "/proc/thread-self/ns/net"

// Inside calls f in the namespace that ns is open on.
func Inside(ns *os.File, f func() error) error {
	return andBack(func() error {
		if err := unix.Setns(int(ns.Fd()), unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("enter a network namespace: %w (that takes root, and the namespace must still be open)", err)
		}
		return f()
	})
}

// Fresh calls f in a new namespace, which ends unless f keeps hold of it.
func Fresh(f func() error) error {
	return andBack(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("make a network namespace: %w (that takes root; in a container, --privileged)", err)
		}
		return f()
	})
}

// InsideMounts calls f in the mount namespace of a process, on a thread that then ends.
func InsideMounts(pid int, f func() error) error {
	ns, err := os.Open(fmt.Sprintf("/proc/%d/ns/mnt", pid))
	if err != nil {
		return err
	}
	defer ns.Close()
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == os.Getpid() { // the main thread cannot end, so another must do it
			defer runtime.UnlockOSThread()
			done <- InsideMounts(pid, f)
		} else if err := errors.Join(unix.Unshare(unix.CLONE_FS), unix.Setns(int(ns.Fd()), unix.CLONE_NEWNS)); err != nil {
			done <- fmt.Errorf("enter a mount namespace: %w", err)
		} else {
			done <- f()
		}
	}()
	return <-done
}

// andBack lets f change its thread's namespace, and changes it back.
func andBack(f func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := os.Open(Current)
	if err != nil {
		return fmt.Errorf("find this thread's network namespace: %w", err)
	}
	defer home.Close()
	defer func() {
		// Without the right to enter namespaces, f cannot have left home.
		if err := unix.Setns(int(home.Fd()), unix.CLONE_NEWNET); err != nil && !errors.Is(err, unix.EPERM) {
			panic(fmt.Sprintf("namespace: a thread is stranded in another: %v", err))
		}
	}()
	return f()
}
