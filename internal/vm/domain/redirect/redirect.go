// Package redirect carries the frames that reach a domain's old ports, on the operator's own network, to its new ones.
//
//	switch ─ filter ─► old TAP ─► Sender ══ the move's connection ══► Receiver ─► new TAP ─► guest
//
// The frames are taken after the old port's filter, and go straight into the new port's queue. So no switch
// sees one twice, and none reaches another guest. A guest gets each frame once, even if both ports do.
//
// A redirect is only two processes' descriptors. If either process dies, it is gone, and both ports work as ever.
// The receiver ends it once the old ports have had nothing new for a while. See journal/redirect.md.
package redirect

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/pipe"
	"github.com/tallowmere/ferry/internal/vm/domain/tap"
)

// A Port is one interface of a domain, on one host.
type Port struct {
	Name Name
	TAP  tap.TAP

	IsLibvirts bool // libvirt has made the device, and has brought it up
}

// A Name is the same for an interface on every host.
type Name struct {
	MAC fleet.MAC `json:"mac"`
	Nth int       `json:"nth,omitzero"` // among those with that MAC, which may be on different networks
}

// A Conn joins the two hosts of one move. The sender greets with a list of names, and the receiver
// answers with an empty greeting. Records follow, until either hangs up.
//
// A receiver hangs up only when it knows that the sender is not merely late. It sends a byte, and the sender
// answers with a mark, after all that its ports have had so far.
type Conn interface {
	pipe.Channel
	io.Closer
}

// A record is one frame for the port that has that place in the greeting. One without a frame is a mark.
type record struct {
	port  int
	frame tap.Frame
}

const recordHeader = 8 // the port and the frame's length

func (r record) write(to io.Writer) error {
	header := binary.BigEndian.AppendUint32(nil, uint32(r.port))
	_, err := to.Write(append(binary.BigEndian.AppendUint32(header, uint32(len(r.frame))), r.frame...))
	return err
}

func readRecord(from io.Reader, ports int) (record, error) {
	var header [recordHeader]byte
	if _, err := io.ReadFull(from, header[:]); err != nil {
		return record{}, err
	}
	port, length := binary.BigEndian.Uint32(header[:]), binary.BigEndian.Uint32(header[4:])
	if port >= uint32(ports) || length > 0 && length < tap.MinFrame || length > tap.MaxFrame {
		return record{}, fmt.Errorf("the source redirects %d bytes to port %d of %d", length, port, ports)
	}
	r := record{int(port), make(tap.Frame, length)}
	_, err := io.ReadFull(from, r.frame)
	return r, err
}
