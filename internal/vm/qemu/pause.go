package qemu

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// A marker is a frame that no guest takes for its own: it is to nobody, and of
// the type set aside for tests.
var marker = []byte{12: 0x90, 59: 0}

// stop has halt stop the guest, and ends with every frame that the guest has not
// received either in held or still in the TAP.
//
// While the guest has no room for a frame, QEMU keeps that frame and reads no
// more, and stopping makes it drop that one and keep the next. So a marker that
// it reads shows that it keeps none of ours. If it does not, a second is sent
// before the stop, and is left over only if QEMU was stuck until then.
func (r *relay) stop(halt, settle func() error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open = false
	r.warmUp.end()
	r.held = append(r.takeBack(), r.held...)
	last := slices.Clone(r.recent[(r.sent+maxHeld-1)%maxHeld])

	r.send(marker)
	suspect := r.stuck(settle)
	if suspect {
		r.send(marker)
	}
	err := halt()
	if suspect && err == nil {
		err = settle()
	}
	if len(r.takeBack()) > 0 && err == nil && len(last) > 0 && !slices.Equal(last, marker) {
		r.held = slices.Insert(r.held, 0, last)
	}
	r.flush()
	return err
}

// stuck reports whether QEMU will not read its socket, and is not merely slow to.
// One that has waited for a CPU may obey a stop before it looks there again. Its
// second marker would be left over, and the guest be given its last frame twice.
// Between two answers it has looked.
func (r *relay) stuck(ask func() error) bool {
	for answers := 0; !r.drains(markerTimeout); answers++ {
		if answers == 2 || ask() != nil {
			return true
		}
	}
	return false
}

// takeBack empties QEMU's socket.
func (r *relay) takeBack() (unread [][]byte) {
	for {
		n, err := unix.Read(r.theirs, r.frame[:])
		if err != nil {
			return unread
		}
		unread = append(unread, slices.Clone(r.frame[:n]))
		r.sent--
	}
}

// drains reports whether QEMU empties its socket within limit.
func (r *relay) drains(limit time.Duration) bool {
	for began := time.Now(); ipc.Await(r.theirs, began); ipc.Poll(nil, markerPollInterval) {
		if time.Since(began) > limit {
			return false
		}
	}
	return true
}

// start resumes the guest and then its frames. None passes meanwhile, so the
// witness hears of the resume before the guest's first word.
func (r *relay) start(resume func() error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := resume(); err != nil {
		return err
	}
	r.open = true
	if r.arriving {
		r.arriving = false
		r.warmUp.begin(time.Now())
	}
	r.feed()
	_, err := unix.Write(r.wakeup, binary.NativeEndian.AppendUint64(nil, 1))
	return err
}

// appendFrames writes each frame after its length, and then a length of zero.
func appendFrames(b []byte, frames [][]byte) []byte {
	for _, frame := range frames {
		b = append(binary.BigEndian.AppendUint16(b, uint16(len(frame))), frame...)
	}
	return append(b, 0, 0)
}

// readFrames reads what appendFrames wrote, and not a byte more.
func readFrames(from io.Reader) (frames [][]byte, err error) {
	for len(frames) <= 2*maxHeld {
		var length uint16
		if err := binary.Read(from, binary.BigEndian, &length); err != nil || length == 0 {
			return frames, err
		}
		frame := make([]byte, length)
		if _, err := io.ReadFull(from, frame); err != nil {
			return nil, err
		}
		frames = append(frames, frame)
	}
	return nil, errors.New("the device state has more network frames than a keeper can have held")
}
