package tap

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

// nobody is a local MAC that Ferry never assigns, so no guest takes a frame for it.
var nobody = []byte{6, 0, 0, 0, 0, 0}

// decoy returns the nth of some frames that differ in their hashes, and so in their queues. Each is an
// empty IPv4 packet, of the protocol that is kept for experiments.
func decoy(n int) []byte {
	frame := []byte{6: 6, 11: 1, 12: 0x08, 14: 0x45, 17: 20, 23: 253, 59: 0}
	copy(frame, nobody)
	binary.BigEndian.PutUint32(frame[26:], uint32(n)) // the source
	return frame
}

func (f Frame) isDecoy() bool { return bytes.HasPrefix(f.contents(), nobody) }

func withoutDecoys(frames []Frame) []Frame { return slices.DeleteFunc(frames, Frame.isDecoy) }

// lastDecoyIn returns an index, or -1.
func lastDecoyIn(frames []Frame) int {
	last := len(frames) - 1
	for last >= 0 && !frames[last].isDecoy() {
		last--
	}
	return last
}

// FeedDecoys gives a QEMU whose guest is stopped the one frame that it will read from each queue. Later
// frames wait in the TAP. QEMU would drop that one frame as it starts vhost-net.
func (t TAP) FeedDecoys() error {
	socket, err := openSender(t.Index)
	if err != nil {
		return err
	}
	defer socket.close()
	return t.sendDecoys(socket)
}

func (t TAP) sendDecoys(socket sender) error {
	count := 1
	if t.Queues > 1 {
		count = decoysPerQueue * t.Queues
	}
	for n := range count {
		if err := socket.send(newFrame(nil, decoy(n))); err != nil {
			return fmt.Errorf("send a frame to %s: %w", t.Name, err)
		}
	}
	return nil
}
