package stream

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/cores"
)

// A NIC gives each flow to one core, by a hash of its ports, and the kernel does the work on the flow's
// packets there, ahead of any guest. So a host hangs up on a new channel that arrives on a guest's core, and
// the source dials again from another port. That needs no change to the host's NICs or interrupts.

// ErrOnGuestsCore means that a channel was hung up on for that reason.
var ErrOnGuestsCore = errors.New("the channel's packets arrive on a core that a guest needs")

// reservedCores is a variable for tests.
var reservedCores = cores.Reserved

// SparesCores reports whether this host has cores that it keeps channels off.
func SparesCores() bool { return len(reservedCores()) > 0 }

func (c *Conn) arrivesOnGuestsCore() (does bool) {
	c.control(func(fd int) {
		core, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_INCOMING_CPU)
		does = err == nil && slices.Contains(reservedCores(), core)
	})
	return does
}

// answerTrial is the destination's side of a Hello with OnTrial.
func (c *Conn) answerTrial() error {
	var answer Message
	err := c.send(Message{Ready: !c.arrivesOnGuestsCore()}, nil)
	if err == nil {
		_, err = readFrame(c, &answer, c.takesDevices.Load)
	}
	if err == nil && !answer.Ready {
		return ErrOnGuestsCore
	}
	return err
}

// decideTrial is the source's side, which has the last word.
func (c *Conn) decideTrial(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { c.Close() })()
	var answer Message
	if _, err := readFrame(c, &answer, c.takesDevices.Load); err != nil {
		return err
	}
	keep := answer.Ready && !c.arrivesOnGuestsCore()
	if err := c.send(Message{Ready: keep}, nil); err != nil || keep {
		return err
	}
	return ErrOnGuestsCore
}
