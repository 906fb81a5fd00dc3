package forwarder

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/cilium/ebpf/ringbuf"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// AnswerRequests passes each guest's DHCP requests and router solicitations to answer, and
// sends the guest the frame that it returns, if any. The kernel bounds how often a guest may
// ask. AnswerRequests returns when ctx ends.
func (f *Forwarder) AnswerRequests(ctx context.Context, answer func(nic fleet.NIC, request []byte) []byte) error {
	ring, err := ringbuf.NewReader(f.kernel.Requests)
	if err != nil {
		return fmt.Errorf("open the ring of guests' requests: %w", err)
	}
	defer ring.Close()
	defer context.AfterFunc(ctx, func() { ring.Close() })()
	var record ringbuf.Record
	for {
		err := ring.ReadInto(&record)
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return fmt.Errorf("read a guest's request: %w", err)
		}
		ifindex, frame := parseRequest(record.RawSample)
		if port, ok := f.connected.Load(ifindex); ok {
			port := port.(*Port)
			port.tell(answer(port.nic, frame))
		}
	}
}

// parseRequest reads a struct request of dhcp.h.
func parseRequest(record []byte) (ifindex uint32, frame []byte) {
	size := binary.NativeEndian.Uint32(record[4:])
	return binary.NativeEndian.Uint32(record), record[8 : 8+size]
}

// TellGuests sends each guest on this host the frame that frameFor returns, if any.
func (f *Forwarder) TellGuests(frameFor func(fleet.NIC) []byte) {
	for _, port := range f.connected.Range {
		port := port.(*Port)
		var entry kernelPort
		// A staged copy is left out: its queue is for the frames that a move redirects.
		if f.kernel.Ports.Lookup(port.key(), &entry) == nil && entry == (kernelPort{Ifindex: port.ifindex}) {
			port.tell(frameFor(port.nic))
		}
	}
}

// tell sends a frame to the port's guest. A guest whose port is full or gone asks again.
func (p *Port) tell(frame []byte) {
	if len(frame) < ethernetHeader {
		return
	}
	to := &unix.SockaddrLinklayer{Ifindex: int(p.ifindex), Protocol: binary.NativeEndian.Uint16(frame[ethernetHeader-2:])}
	_ = withFD(p.f.packets, func(fd int) error { return unix.Sendto(fd, frame, unix.MSG_DONTWAIT, to) })
}

const ethernetHeader = 14
