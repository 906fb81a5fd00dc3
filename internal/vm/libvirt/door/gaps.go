package door

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file finds out whether a host can have a door, and whether a client can go round it.

// Examine fails if a door could not hear of every change that the daemon makes. None need stand yet.
func Examine(daemon libvirt.Daemon) error {
	d := &door{daemon: daemon}
	return cmp.Or(d.checkOneRuleAdmits(), d.findWayRound())
}

var (
	configFlag    = regexp.MustCompile(`\x00(?:-f\x00|--config[\x00=])([^\x00]+)`)
	accessDrivers = regexp.MustCompile(`(?m)^\s*access_drivers\s*=\s*\[[^\]]*polkit`)
)

// checkOneRuleAdmits fails if libvirt asks polkit about each call. It would ask about the door's
// process, so a client could gain or lose rights.
func (d *door) checkOneRuleAdmits() error {
	config := "/etc/libvirt/libvirtd.conf"
	if filepath.Base(d.daemon.Entrance()) == "virtqemud-sock" {
		config = "/etc/libvirt/virtqemud.conf"
	}
	pid, _ := d.daemon.LastPid() // one that is not running will read the usual file
	if match := configFlag.FindStringSubmatch(peer{Pid: int32(pid)}.read("cmdline")); match != nil {
		config = match[1]
	}
	text, err := os.ReadFile(fmt.Sprint("/proc/", pid, "/root", config))
	if err != nil {
		text, _ = os.ReadFile(config) // libvirt needs none
	}
	if accessDrivers.Match(text) {
		return fmt.Errorf("%s sets access_drivers, whose rules would not hold behind Ferry's door", config)
	}
	return nil
}

// findWayRound looks among the daemon's sockets for a listener on the network, and for a client
// that connected before the door stood.
func (d *door) findWayRound() error {
	pid, _ := d.daemon.LastPid()
	daemon, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil // a daemon that is not running has no sockets
	}
	defer unix.Close(daemon)
	dir := fmt.Sprint("/proc/", pid, "/fd/")
	files, _ := os.ReadDir(dir) // likewise
	for _, file := range files {
		if target, _ := os.Readlink(dir + file.Name()); !strings.HasPrefix(target, "socket:") {
			continue
		}
		number, _ := strconv.Atoi(file.Name())
		socket, err := unix.PidfdGetfd(daemon, number, 0)
		if err == unix.EBADF || err == unix.ESRCH {
			continue // it has just been closed
		} else if err != nil {
			return fmt.Errorf("the door cannot look at libvirt's sockets: %w", err)
		}
		err = d.checkSocket(socket)
		if unix.Close(socket); err != nil {
			return err
		}
	}
	return nil
}

func (d *door) checkSocket(socket int) error {
	listens, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_ACCEPTCONN) // no error makes it a listener
	address, _ := unix.Getsockname(socket)                                        // or a client
	local, isLocal := address.(*unix.SockaddrUnix)
	switch {
	case listens != 0 && !isLocal:
		return errors.New("libvirt listens for TCP or TLS, which goes round Ferry's door; use qemu+ssh instead")
	case listens != 0 || !isLocal || filepath.Base(local.Name) != filepath.Base(d.daemon.Entrance()):
		return nil
	}
	client, err := peerOfSocket(socket)
	if err != nil || client.isFerrys() || client.hasEnded() {
		return err
	}
	return fmt.Errorf("%s (process %d) connected to libvirt before Ferry's door stood; restart that program", strings.TrimSpace(client.read("comm")), client.Pid)
}
