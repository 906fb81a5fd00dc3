package libvirt

import (
	"encoding/json"
	"fmt"

	virt "github.com/digitalocean/go-libvirt"
)

// This file is for a domain that moves while its operator has it paused. See journal/paused-domains.md.

// notYetStarted is the state after `virsh start --paused`.
const notYetStarted RunState = "prelaunch"

// stoppedAs returns the state in which a paused guest is to arrive, and nothing for one that runs.
// It fails for a guest that has stopped for another reason than an operator's command.
func (c *Conn) stoppedAs(domain virt.Domain) (RunState, error) {
	if status, err := c.Status(domain); err != nil || status == Running || status == Absent {
		return "", err
	}
	var answer struct{ Status RunState }
	if err := c.askQEMU(domain, `{"execute": "query-status"}`, &answer); err != nil {
		return "", err
	}
	switch answer.Status {
	case GuestRuns: // again
		return "", nil
	case StoppedByCommand, notYetStarted:
		return answer.Status, nil
	case sent:
		return "", fmt.Errorf("the domain %s is suspended, and QEMU sends a suspended guest only once, as in a move that has failed at its end; "+
			"run `virsh resume %[1]s` on its host, and suspend it again if you like", domain.Name)
	}
	return "", fmt.Errorf("the guest of %s has stopped, and QEMU calls it %s; see `virsh domstate --reason %[1]s`, and resume it", domain.Name, answer.Status)
}

// ActivateDisks has the QEMU of a paused guest lock its images and read their metadata, as it otherwise
// does only when the guest runs. Until then QEMU 7.2 aborts on a write, or on another migration.
//
// That QEMU has no command for this. But it activates a disk before it exports it, and only then finds that the export is invalid.
func (c *Conn) ActivateDisks(domain virt.Domain) error {
	var drives []struct {
		Inserted struct {
			Node string `json:"node-name"`
		}
	}
	if err := c.askQEMU(domain, `{"execute": "query-block"}`, &drives); err != nil {
		return err
	}
	for _, drive := range drives {
		if drive.Inserted.Node == "" {
			continue
		}
		export := object{"type": "nbd", "id": "ferry-activates", "node-name": drive.Inserted.Node, "bitmaps": []string{"ferry-means-this-to-fail"}}
		command, _ := json.Marshal(object{"execute": "block-export-add", "arguments": export}) // of plain values, so it cannot fail
		if _, err := c.QEMUDomainMonitorCommand(domain, string(command), 0); err != nil {
			return err
		}
	}
	return nil
}

// IsSuspended reports whether a domain waits for its operator's resume, as after a suspend, a revert or a
// restore. That is false of one that has stopped for a fault, a start, a job or a move.
func (c *Conn) IsSuspended(domain virt.Domain, markers Markers) bool {
	if _, isMoving := markers.Read(idOf(domain)); isMoving { // and so its QEMU may answer nobody
		return false
	}
	if _, reason, err := c.DomainGetState(domain, 0); err != nil || virt.DomainPausedReason(reason) == virt.DomainPausedStartingUp || c.daemon.Arrival(domain.Name) != "" {
		return false
	}
	if busy, err := c.HasJob(domain); busy || err != nil {
		return false
	}
	state, _ := c.stoppedAs(domain) // which is empty after an error
	return state != ""
}
