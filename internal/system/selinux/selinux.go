// Package selinux is what Ferry does for a host with the SELinux policy of Fedora or RHEL.
//
// Ferry's daemons are not confined. libvirt and QEMU are, and deploy/selinux lets them work with Ferry.
package selinux

import (
	"errors"
	"net"
	"os"
	"runtime"
)

const (
	root = "/sys/fs/selinux/"

	// qemuSocket is the label that libvirt's manual asks of a socket to which a QEMU migrates.
	qemuSocket = "system_u:system_r:svirt_socket_t:s0"

	// hook is a label that only Ferry's module defines.
	hook = "system_u:object_r:ferry_hook_exec_t:s0"
)

// Enforces reports whether SELinux refuses what its policy does not allow.
func Enforces() bool {
	mode, _ := os.ReadFile(root + "enforce") // a host without SELinux has no such file
	return string(mode) == "1"
}

// HasFerrysModule reports whether the policy includes deploy/selinux/ferry.cil.
func HasFerrysModule() bool { return isValid(hook) }

func isValid(label string) bool { return write(root+"context", label) == nil }

// ListenForQEMU listens at a socket to which a confined QEMU may send its migration stream.
func ListenForQEMU(path string) (*net.UnixListener, error) {
	if isValid(qemuSocket) {
		const nextSockets = "/proc/thread-self/attr/sockcreate"
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := write(nextSockets, qemuSocket); err != nil {
			return nil, err
		}
		defer func() { _ = write(nextSockets, "\n") }() // as sure as the first write
	}
	return net.ListenUnix("unix", &net.UnixAddr{Name: path})
}

func write(path, text string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	return errors.Join(err, file.Close())
}
