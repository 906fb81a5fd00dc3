package redirect

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/network/checksum"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/domain/tap"
)

// setQueue attaches or detaches one of the port's queues. The kernel drops the frames of one that is detached.
func (d *device) setQueue(n int, flag uint16) error {
	request := must.Get(unix.NewIfreq(""))
	request.SetUint16(flag)
	return unix.IoctlIfreq(int(d.queues[n].Fd()), unix.TUNSETQUEUE, request)
}

// floodedFlows are IPv4 broadcasts from so many addresses, and so for every queue.
func floodedFlows(count int) (frames []tap.Frame) {
	for n := range count {
		frame := slices.Concat(broadcast(0)[:header+12], []byte{0x08, 0, 0x45, 5: 20, 11: 253, 21: 0})
		binary.BigEndian.PutUint32(frame[header+26:], uint32(n+1))
		binary.BigEndian.PutUint16(frame[header+24:], checksum.Of(frame[header+14:header+34])) // a bridge may check it
		frames = append(frames, frame)
	}
	return frames
}

// Bug 1800. Each frame is a chance for QEMU to change the port just as the inlet empties it.
func TestABroadcastThatComesAsQEMULoadsTheGuestIsDeliveredOnce(t *testing.T) {
	for name, load := range map[string]func(*device) error{
		"the header changes its size": func(d *device) (err error) {
			for _, size := range slices.Repeat([]int{header + 2, header}, 100) {
				err = errors.Join(err, unix.IoctlSetPointerInt(int(d.queues[0].Fd()), unix.TUNSETVNETHDRSZ, size))
			}
			return err
		},
		"a queue is detached": func(d *device) error {
			return errors.Join(d.setQueue(1, unix.IFF_DETACH_QUEUE), d.setQueue(1, unix.IFF_ATTACH_QUEUE))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, frames := newMove(t, 2), floodedFlows(40)
			m.stop()
			for _, frame := range frames {
				m.flood(frame)
				must.Do(t, load(m.new))
			}
			m.receiver.NoteLoaded()
			m.commit()
			expectFrames(t, sorted(m.run(len(frames))), sorted(frames))
		})
	}
}

// Bug 1801. Frames that waited out their time would keep a redirect alive for as long as a stream of them lasted.
func TestAFrameWaitsOnlyUntilItsTwinHasCome(t *testing.T) {
	port := newDevice(t, "new", 1)
	inlet := must.Get(port.TAP.OpenInlet(os.Getpid()))
	defer inlet.Close()
	inlet.Hold()
	inlet.Deliver(context.Background(), []tap.Frame{broadcast(1)})
	if inlet.Pending() != 1 {
		t.Fatal("a broadcast does not wait for its twin")
	}
	port.arrive(broadcast(1))
	var got []tap.Frame
	for until := time.Now().Add(10 * time.Second); len(got) == 0 && time.Now().Before(until); {
		got = port.read()
	}
	if given := inlet.Deliver(context.Background(), nil); given != 0 || inlet.Pending() != 0 {
		t.Errorf("once the twin has come, %d frames are given and %d wait", given, inlet.Pending())
	}
}
