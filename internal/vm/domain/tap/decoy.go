package tap

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"golang.org/x/sys/unix"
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

func isDecoy(frame []byte) bool { return bytes.HasPrefix(frame, nobody) }

// FeedDecoys gives a QEMU whose guest is stopped the one frame that it will read from each queue. Later
// frames wait in the TAP. QEMU would drop that one frame as it starts vhost-net.
func (t TAP) FeedDecoys() error {
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer func() { go unix.Close(fd) }() // which takes milliseconds
	count := 1
	if t.Queues > 1 {
		count = decoysPerQueue * t.Queues
	}
	for n := range count {
		if err := unix.Sendto(fd, decoy(n), unix.MSG_DONTWAIT, &unix.SockaddrLinklayer{Ifindex: t.Index}); err != nil {
			return fmt.Errorf("send a frame to %s: %w", t.Name, err)
		}
	}
	return nil
}
