package qemu

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// usualLine is more than most answers take. The longest lists the snapshots of every layer, and
// an image may have 65,536.
const usualLine, maxLine = 64 << 10, 256 << 20

// A Monitor speaks QMP to one QEMU. It has no goroutine: events are heard only
// while a caller waits, which spares a pause two thread switches for each.
type Monitor struct {
	socket  *os.File
	onEvent func(Event)
	unread  []byte
	sent    int  // the id of the last command
	awaited bool // that command has yet to be answered
	midLine bool // an earlier keeper may have read the beginning of the next line
}

// An Object is a JSON object.
type Object = map[string]any

// A Command is one QMP command.
type Command struct {
	Name      string   `json:"execute"`
	Arguments Object   `json:"arguments,omitempty"`
	File      *os.File `json:"-"` // passed with it, if not nil
	Result    any      `json:"-"` // receives what it returns, if not nil
	IfKnown   bool     `json:"-"` // it is no error if this QEMU has no such command
}

// An Event is something that QEMU says unasked.
type Event struct {
	Name      string
	At        time.Time
	Status    string // of a migration
	Reason    string // for a shutdown, or for a disk's error
	Operation string // that failed on a disk
	Fatal     bool   // QEMU has given up an image that is damaged
}

// A Refusal is QEMU's answer to a command that it did not carry out.
type Refusal struct{ Command, Why string }

func (r Refusal) Error() string { return fmt.Sprintf("QEMU refused to %s: %s", r.Command, r.Why) }

// A message is any line from QEMU.
type message struct {
	ID     int
	Return json.RawMessage
	Error  *struct{ Class, Desc string }
	Event  string
	Data   struct {
		Status, Reason, Operation string
		Fatal                     bool
	}
	Timestamp struct{ Seconds, Microseconds int64 }
}

// NewMonitor waits on a blocking stream socket until QEMU has started, or has ended. The caller
// limits that wait by killing QEMU, as keeper.Launch does.
func NewMonitor(socket *os.File, onEvent func(Event)) (*Monitor, error) {
	m := &Monitor{socket: socket, onEvent: onEvent, unread: make([]byte, 0, usualLine)}
	_, err := m.next() // a command before the greeting could be lost
	for errors.Is(err, ErrNoAnswer) {
		_, err = m.next()
	}
	if err == nil {
		err = m.Run(Command{Name: "qmp_capabilities"})
	}
	for errors.Is(err, ErrNoAnswer) { // QEMU greets before it builds the machine, and answers afterwards
		err = m.AwaitAnswers()
	}
	return m, err
}

// reattachMonitor goes on where a keeper that has died left off.
func reattachMonitor(socket *os.File, onEvent func(Event)) *Monitor {
	return &Monitor{socket: socket, onEvent: onEvent, unread: make([]byte, 0, usualLine), sent: hypervisor.UnusedCommandNumber(), midLine: true}
}

// Run sends commands all at once, and returns when the last has been answered.
//
// QEMU still carries out a command that Run has given up. So Run sends nothing until QEMU has
// answered all earlier commands, and no queue of old orders builds up for a QEMU that is stuck.
func (m *Monitor) Run(commands ...Command) (refused error) {
	if err := m.AwaitAnswers(); err != nil {
		return err
	}
	first := m.sent + 1
	for _, c := range commands {
		if err := m.send(c); err != nil {
			return fmt.Errorf("tell QEMU to %s: %w", c.Name, err)
		}
	}
	for {
		answer, err := m.next()
		if err != nil {
			return err
		}
		if answer.ID < first || answer.ID > m.sent {
			continue
		}
		switch c := commands[answer.ID-first]; {
		case answer.Error != nil && c.IfKnown && answer.Error.Class == "CommandNotFound":
		case answer.Error != nil:
			refused = errors.Join(refused, Refusal{c.Name, answer.Error.Desc})
		case c.Result != nil:
			refused = errors.Join(refused, json.Unmarshal(answer.Return, c.Result))
		}
		if answer.ID == m.sent {
			return refused
		}
	}
}

// Await hears events until done says so.
func (m *Monitor) Await(done func() bool) (err error) {
	for err == nil && !done() {
		_, err = m.next()
	}
	return err
}

// AwaitAnswers returns once QEMU has answered every command, even those that Run has given up.
// All the events that they caused have been heard by then.
func (m *Monitor) AwaitAnswers() error { return m.Await(func() bool { return !m.awaited }) }

// HearEvents hears the events that have come already.
func (m *Monitor) HearEvents() {
	_ = m.Await(func() bool { return len(m.unread) == 0 && !ipc.Await(int(m.socket.Fd()), time.Now()) }) // the next command meets any error
}

func (m *Monitor) send(c Command) error {
	line, err := json.Marshal(struct {
		Command
		ID int `json:"id"`
	}{c, m.sent + 1})
	if err != nil {
		return err
	}
	var rights []byte
	if c.File != nil {
		rights = unix.UnixRights(ipc.Descriptor(c.File))
	}
	if err := unix.Sendmsg(int(m.socket.Fd()), line, rights, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL); err != nil {
		return err
	}
	m.sent++
	m.awaited = true
	return nil
}

var (
	// ErrNoAnswer means that QEMU has said nothing for hypervisor.AnswerTimeout. It may yet.
	ErrNoAnswer = errors.New("QEMU does not answer; check whether its process is stopped, or its host is overloaded")
	errEnded    = errors.New("QEMU has ended")
)

func (m *Monitor) next() (msg message, err error) {
	end := bytes.IndexByte(m.unread, '\n')
	for end < 0 {
		known := len(m.unread)
		if err := m.readMore(); err != nil {
			return msg, err
		}
		if end = bytes.IndexByte(m.unread[known:], '\n'); end >= 0 {
			end += known
		}
	}
	err = json.Unmarshal(m.unread[:end], &msg)
	m.unread = m.unread[:copy(m.unread, m.unread[end+1:])]
	midLine := m.midLine
	m.midLine = false
	if err != nil && midLine {
		return message{}, nil
	} else if err != nil {
		return msg, fmt.Errorf("read QEMU's answer: %w", err)
	}
	if msg.ID == m.sent {
		m.awaited = false
	}
	if msg.Event != "" {
		m.onEvent(Event{msg.Event, time.Unix(msg.Timestamp.Seconds, 1000*msg.Timestamp.Microseconds), msg.Data.Status, msg.Data.Reason, msg.Data.Operation, msg.Data.Fatal})
	}
	return msg, nil
}

func (m *Monitor) readMore() error {
	if len(m.unread) >= maxLine {
		return fmt.Errorf("QEMU's answer is longer than %d MiB; if the guest's image has many snapshots, delete some", maxLine>>20)
	}
	if !hypervisor.AwaitAnswer(int(m.socket.Fd())) {
		return ErrNoAnswer
	}
	if len(m.unread) == cap(m.unread) {
		m.unread = slices.Grow(m.unread, len(m.unread))
	}
	n, _ := m.socket.Read(m.unread[len(m.unread):cap(m.unread)])
	if n == 0 {
		return errEnded
	}
	m.unread = m.unread[:len(m.unread)+n]
	return nil
}
