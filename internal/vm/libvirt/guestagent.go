package libvirt

import (
	"encoding/json"
	"errors"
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
