package libvirt

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	virt "github.com/digitalocean/go-libvirt"
)

// This file is what QEMU says of a migration, and the daemon only passes on.
//
// libvirtd 9.0 crashes if a connection closes during a call that begins or ends a subscription. So a hang-up
// waits for the first, and the second is never made: a subscription ends with its connection.

// keepOpen holds a hang-up back until letGo is called, or for subscribeWait.
func (s *socket) keepOpen() (letGo func()) {
	s.subscribing <- struct{}{}
	return func() { <-s.subscribing }
}

// LifecycleEvents hides the library's, which could end before the connection.
func (c *Conn) LifecycleEvents() (<-chan virt.DomainEventLifecycleMsg, error) {
	defer c.socket.keepOpen()()
	return c.Libvirt.LifecycleEvents(c.socket.open)
}

// SubscribeEvents does likewise. The events are those of all domains.
func (c *Conn) SubscribeEvents(kind virt.DomainEventID) (<-chan any, error) {
	defer c.socket.keepOpen()()
	return c.Libvirt.SubscribeEvents(c.socket.open, kind, nil)
}

// A QEMUEvent is the name of one of QEMU's events, with the status or the cause that it gives.
type QEMUEvent string

const (
	GuestStopped       QEMUEvent = "STOP"
	GuestResumed       QEMUEvent = "RESUME"
	GuestFellAsleep    QEMUEvent = "SUSPEND"
	GuestPoweredOff    QEMUEvent = "SHUTDOWN by the guest"
	GuestPanicked      QEMUEvent = "GUEST_PANICKED"
	DeviceUnplugged    QEMUEvent = "DEVICE_DELETED"
	PassBegan          QEMUEvent = "MIGRATION_PASS"
	SwitchingOver      QEMUEvent = "MIGRATION pre-switchover"
	SavingDevices      QEMUEvent = "MIGRATION device"
	MigrationCompleted QEMUEvent = "MIGRATION completed"
	MigrationFailed    QEMUEvent = "MIGRATION failed"
	MigrationCancelled QEMUEvent = "MIGRATION cancelled"
)

// OutdatesReboot reports whether the daemon drops or replaces its note of a `virsh reboot` with this event.
func (e QEMUEvent) OutdatesReboot() bool {
	return e == "POWERDOWN" || e == "RESET" || e == "RESET by the guest"
}

// WatchQEMU calls hear for each event, in order, with QEMU's own time for it, and at last with an empty one.
// It needs no job, and ends with the connection.
func (c *Conn) WatchQEMU(domain virt.Domain, hear func(QEMUEvent, time.Time)) error {
	defer c.socket.keepOpen()()
	events, err := c.SubscribeQEMUEvents(c.socket.open, domain.Name)
	if err != nil {
		return err
	}
	go func() {
		defer hear("", time.Time{})
		for event := range events {
			var details struct {
				Status string
				Guest  bool
			}
			_ = json.Unmarshal(event.Details, &details) // many events have none
			if details.Status != "" {
				event.Event += " " + details.Status
			} else if details.Guest {
				event.Event += " by the guest"
			}
			hear(QEMUEvent(event.Event), time.Unix(int64(event.Seconds), 1000*int64(event.Microseconds)))
		}
	}()
	return nil
}

// A RunState is QEMU's own word for what a guest is doing. Unlike the daemon's, it tells a suspend
// from the pause of a migration.
type RunState string

const (
	GuestRuns        RunState = "running"
	StoppedByCommand RunState = "paused"
	InSwitchover     RunState = "finish-migrate"
	sent             RunState = "postmigrate"
)

// WasSent reports whether a migration has stopped the guest, and nothing has run it since.
func (s RunState) WasSent() bool { return s == sent || s == InSwitchover }

// GuestHasEnded reports whether the guest has powered off or panicked.
func (s RunState) GuestHasEnded() bool { return s == "shutdown" || s == "guest-panicked" }

// RunState asks QEMU. A guest that a failed migration has left stopped was stopped before that came to its pause.
func (c *Conn) RunState(domain virt.Domain) (RunState, error) {
	var answer struct{ Status RunState }
	err := c.askQEMU(domain, `{"execute": "query-status"}`, &answer)
	if err != nil || answer.Status != sent {
		return answer.Status, err
	}
	var migration struct{ Status string }
	if err := c.askQEMU(domain, `{"execute": "query-migrate"}`, &migration); err != nil || migration.Status == "completed" {
		return sent, err
	}
	return StoppedByCommand, nil
}

// askQEMU has the daemon pass a question on. The daemon then calls this run of the domain tainted.
func (c *Conn) askQEMU(domain virt.Domain, question string, result any) error {
	text, err := c.QEMUDomainMonitorCommand(domain, question, 0)
	if err != nil {
		return err
	}
	var answer struct {
		Return json.RawMessage
		Error  struct{ Class string }
	}
	if json.Unmarshal([]byte(text), &answer) == nil && json.Unmarshal(answer.Return, result) == nil {
		return nil
	}
	if answer.Error.Class == "CommandNotFound" {
		return fmt.Errorf("the QEMU of %s %w %s", domain.Name, errLacksCommand, question)
	}
	return fmt.Errorf("the QEMU of %s answers %s with %.200s", domain.Name, question, text)
}

var errLacksCommand = errors.New("lacks the command")

// These are from libvirt's protocol too.
const (
	qemuProgram        = 0x20008087
	qemuEventProcedure = 6
	maxPacket          = 32<<20 + 4
)

// Read adds an empty text to each of QEMU's events. The library drops one that has no details, as a stop has none.
func (s *socket) Read(into []byte) (n int, err error) {
	defer func() {
		if errors.Is(err, syscall.ECONNRESET) { // a local socket is reset only if its peer closes it with input left
			s.noteLastCallUnread()
		}
		if err != nil {
			s.closed() // the library would not end a subscription that the daemon has only just answered
		}
	}()
	if len(s.unread) == 0 {
		var length uint32
		if err := binary.Read(s.UnixConn, binary.BigEndian, &length); err != nil {
			return 0, err
		}
		if length < headerSize || length > maxPacket {
			return 0, io.EOF
		}
		packet := make([]byte, length, length+4)
		if _, err := io.ReadFull(s.UnixConn, packet[4:]); err != nil {
			return 0, io.EOF
		}
		if binary.BigEndian.Uint32(packet[4:]) == qemuProgram && binary.BigEndian.Uint32(packet[3*4:]) == qemuEventProcedure {
			packet = append(packet, 0, 0, 0, 0)
		}
		binary.BigEndian.PutUint32(packet, uint32(len(packet)))
		s.unread = packet
	}
	n = copy(into, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}
