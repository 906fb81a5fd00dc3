package domain

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file is for a host whose libvirt dies in a move. The keeper resumes the guest at QEMU's monitor, if it may.
//
// The next libvirt has no job to hold commands back, and QEMU aborts on some while its disks are inactive. QEMU's
// monitor serves one client at a time, in order. So the keeper gets in ahead of that libvirt, and has the
// disks made active again before it lets libvirt in. Only a guest that stays here needs that.
// The hook does as much without a keeper, but a host may still have an older one.

// queueAtMonitor is called when libvirt has gone. The caller holds the lock.
func (k *domainKeeper) queueAtMonitor() {
	n := k.note
	if k.monitor != nil || !n.Owed.Abort || n.Owed.Stopped || k.qemuGone || n.Config.Daemon.Phase(n.Spec.Name) == "" {
		return
	}
	// This does not wait. Without it, a command may come before the resume.
	k.monitor, _ = n.dialMonitor()
}

func (n note) dialMonitor() (net.Conn, error) {
	return net.Dial("unix", fmt.Sprintf("/proc/%d/root%s", n.QEMU.Pid, n.Config.Daemon.Monitor(n.Spec.Name)))
}

// greet returns a function that gives QEMU a command. The status is empty if there is none, or no answer in time.
func greet(monitor net.Conn, patience time.Duration) (ask func(command string) (status string)) {
	_ = monitor.SetDeadline(time.Now().Add(patience)) // fails only if it is closed
	answers := json.NewDecoder(monitor)
	ask = func(command string) string {
		fmt.Fprintf(monitor, `{"execute": %q, "id": "ferry"}`, command)
		for {
			var answer struct {
				ID     string
				Return struct{ Status string }
			}
			if err := answers.Decode(&answer); err != nil || answer.ID == "ferry" {
				return answer.Return.Status
			}
		}
	}
	ask("qmp_capabilities")
	return ask
}

// resumeArrival runs a guest that has come here, and whose libvirt has died since the end of its job.
func resumeArrival(n note) error {
	if libvirt.MayTakeLeases() || n.Owed.Stopped {
		return libvirt.ErrNoAnswer
	}
	monitor, err := n.dialMonitor()
	if err != nil {
		return err
	}
	defer monitor.Close()
	ask := greet(monitor, resumeWait) // the next libvirt may have the monitor already
	if ask("cont"); ask("query-status") != string(libvirt.GuestRuns) {
		return libvirt.ErrNoAnswer
	}
	return nil
}

// leaveMonitor is for a place that was taken just as the guest ran again.
func (k *domainKeeper) leaveMonitor() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.monitor != nil && !k.note.Owed.Abort {
		k.monitor.Close()
		k.monitor = nil
	}
}

func (k *domainKeeper) takeMonitor() (monitor net.Conn) {
	k.mu.Lock()
	defer k.mu.Unlock()
	monitor, k.monitor = k.monitor, nil
	return monitor
}

// standInForLibvirt is for a QEMU that is not stopped, and whose gate is open. If libvirt may have leases to take
// for the guest, that runs only for the moment which makes its disks active. After an error the keeper
// still has the monitor, and must try again.
func (k *domainKeeper) standInForLibvirt(n note) error {
	monitor := k.takeMonitor()
	if monitor == nil {
		return nil
	}
	ask := greet(monitor, monitorWait)
	mayRun := !libvirt.MayTakeLeases() && !n.Owed.Suspend
	if mayRun && n.Disks.CheckUnchanged() == nil {
		ask("migrate_cancel") // or QEMU may wait in its pause for libvirt's word; it resumes the guest if it has stopped it
	}
	status := ask("query-status")
	for status == "finish-migrate" {
		status = ask("query-status")
	}
	wasSent := status == "postmigrate" && ask("query-migrate") == "completed"
	switch {
	case status == "paused":
		k.noteStoppedByCommand()
	case status != "postmigrate" || n.Disks.CheckUnchanged() != nil:
	case !wasSent: // and QEMU has not resumed the guest, so it had not stopped it
		k.noteStoppedByCommand()
	case mayRun:
		ask("cont")
	case k.lockAndEdit(func(n *note) { n.Owed.Resume = true }) == nil:
		ask("cont")
		ask("stop")
	}
	switch status = ask("query-status"); {
	case status == "running":
		k.update(func() { k.suspended, k.resumedAt = false, time.Now() })
	case status == "postmigrate" && wasSent:
		k.update(func() { k.monitor = monitor })
		return errors.New("QEMU cannot yet make its disks active, as while another process has an image open")
	}
	monitor.Close()
	return nil
}
