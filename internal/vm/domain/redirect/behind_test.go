package redirect

import (
	"fmt"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/domain/tap"
)

// newUnreadSender is for a guest that reads no frames. So that the machine's speed does not matter, send waits
// while 700 are in the queues.
func (d *device) newUnreadSender(t *testing.T) (send func([]tap.Frame)) {
	counter := must.Get(unix.Socket(unix.AF_PACKET, unix.SOCK_RAW, 0))
	t.Cleanup(func() { unix.Close(counter) })
	must.Do(t, unix.Bind(counter, &unix.SockaddrLinklayer{Protocol: unix.ETH_P_ALL << 8, Ifindex: d.TAP.Index}))
	taken := func() int { return int(must.Get(netlink.LinkByIndex(d.TAP.Index)).Attrs().Statistics.TxPackets) }
	entered := taken()
	isFull := func() bool {
		left := taken()
		entered += int(must.Get(unix.GetsockoptTpacketStats(counter, unix.SOL_PACKET, unix.PACKET_STATISTICS)).Packets)
		return entered-left >= 700
	}
	return func(frames []tap.Frame) {
		for batch := range slices.Chunk(frames, 50) {
			for until := time.Now().Add(5 * time.Second); isFull(); time.Sleep(time.Millisecond) {
				if time.Now().After(until) {
					t.Fatal("nothing makes room in the queue")
				}
			}
			d.arrive(batch...)
		}
	}
}

func sorted(frames []tap.Frame) []string { return slices.Sorted(slices.Values(describe(frames))) }

// Bug 1741.
func TestAGuestThatIsBehindLosesNoFrame(t *testing.T) {
	frames := series(1, 4000)
	for _, queues := range []int{1, 4} {
		t.Run(fmt.Sprint("before its pause, ", queues, " queues"), func(t *testing.T) {
			m := newMove(t, queues)
			m.old.newUnreadSender(t)(frames)
			must.Do(t, m.backlog.FeedDecoys())
			m.old.swallow()
			m.receiver.NoteLoaded()
			m.commit()
			expectFrames(t, sorted(m.run(len(frames))), sorted(frames))
		})
		t.Run(fmt.Sprint("after its pause, ", queues, " queues"), func(t *testing.T) {
			m := newMove(t, queues)
			m.stop()
			m.receiver.NoteLoaded()
			m.commit()
			m.new.newUnreadSender(t)(frames)
			expectFrames(t, sorted(m.run(len(frames))), sorted(frames))
		})
	}
	t.Run("in a move that is given up", func(t *testing.T) {
		m := newMove(t, 1)
		send := m.old.newUnreadSender(t)
		send(frames[:2000])
		m.backlog.CloseOnceCaughtUp()
		send(frames[2000:])
		m.backlog.Close()
		var got []tap.Frame
		for until := time.Now().Add(10 * time.Second); len(got) < len(frames) && time.Now().Before(until); time.Sleep(time.Millisecond) {
			got = append(got, m.old.read()...)
		}
		expectFrames(t, sorted(got), sorted(frames))
	})
}

func TestAGuestThatNeverQuiteCatchesUpGetsItsFramesInOrder(t *testing.T) {
	m, frames := newMove(t, 1), series(1, 3000)
	m.old.arrive(frames[:100]...)
	var got []tap.Frame
	for batch := range slices.Chunk(frames[100:], 100) {
		m.old.arrive(batch...)
		time.Sleep(15 * time.Millisecond)
		for range batch {
			frame := make([]byte, tap.MaxFrame)
			got = append(got, frame[:must.Get(m.old.queues[0].Read(frame))])
		}
	}
	expectFrames(t, describe(append(got, m.old.read()...)), describe(frames))
}

// Bug 1740.
func TestANewPortThatItsSwitchHasLeftDownIsBroughtUp(t *testing.T) {
	for _, isLibvirts := range []bool{true, false} {
		t.Run(fmt.Sprint("libvirt's: ", isLibvirts), func(t *testing.T) {
			m := &move{t: t, new: newDevice(t, "new", 1)}
			m.new.IsLibvirts = isLibvirts
			must.Do(t, netlink.LinkSetDown(must.Get(netlink.LinkByName("new"))))
			must.Get(Offer(m.serve(), []Port{m.new.Port}, os.Getpid())).Close()
			if isUp := must.Get(netlink.LinkByName("new")).Attrs().Flags&net.FlagUp != 0; isUp != isLibvirts {
				t.Errorf("that the port is up is %v", isUp)
			}
		})
	}
}
