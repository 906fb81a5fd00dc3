package libvirt

import (
	"encoding/json"
	"errors"
	"os"
	"strings"

	virt "github.com/digitalocean/go-libvirt"
)

// ErrSilentAgent means that libvirt has asked a guest's agent, and has had no answer.
var ErrSilentAgent = errors.New("the guest's agent does not answer")

// HasGuestAgent reports whether the domain has the channel of QEMU's guest agent.
func (o Offer) HasGuestAgent() bool { return strings.Contains(o.Running, "org.qemu.guest_agent.0") }

// IsFrozen asks the guest's agent whether its file systems are frozen. An agent that refuses the
// question has frozen none. The call waits while the agent serves another, such as a freeze.
func (c *Conn) IsFrozen(domain virt.Domain) (bool, error) {
	text, err := c.QEMUDomainAgentCommand(domain, `{"execute": "guest-fsfreeze-status"}`, guestAgentSeconds, 0)
	switch {
	case hasCode(err, virt.ErrAgentUnresponsive, virt.ErrAgentUnsynced):
		return false, ErrSilentAgent
	case hasCode(err, virt.ErrOperationTimeout), err != nil && !errors.As(err, new(virt.Error)):
		return false, err
	}
	var answer struct{ Return string }
	return len(text) > 0 && json.Unmarshal([]byte(text[0]), &answer) == nil && answer.Return == "frozen", nil
}

func (d Daemon) freezeFile(domain Marker) string { return d.Door().Path(domain.UUID + ".freeze") }

// NoteFreeze records that a call on this host has frozen the guest's file systems. The file's size,
// which needs no room, is the process id of the domain's QEMU.
func (d Daemon) NoteFreeze(domain Marker) error {
	pid, err := d.Pid(domain.Name)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(d.freezeFile(domain), nil, 0o600), os.Truncate(d.freezeFile(domain), int64(pid)))
}

// WasFrozenHere reports whether NoteFreeze has been called since the domain's QEMU started.
func (d Daemon) WasFrozenHere(domain Marker) bool {
	pid, _ := d.Pid(domain.Name) // the domain may have ended
	file, err := os.Stat(d.freezeFile(domain))
	return err == nil && file.Size() == int64(pid)
}
