package tap

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 260. The test's thread plays a QEMU that does without vhost-net.
func TestTheFramesReadSinceAQueueWasLastEmptyAreCounted(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ends := must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
	queue, other := ends[0], ends[1]
	defer unix.Close(queue)
	defer unix.Close(other)
	log := must.Get(openReadLog(unix.Gettid(), queue))
	defer log.close()

	frame := numbered(0)
	pass := func(from, to int) {
		must.Get(unix.Write(from, frame))
		must.Get(unix.Read(to, frame))
	}
	for range 20 { // so that the ring wraps
		for frames, want := range map[int]int{0: 0, 1: 1, 2: 2, qemuBatch + 1: 1, qemuBatch + 2: 2, 257: 2, 10*qemuBatch + 1: 2} {
			if _, err := unix.Read(queue, frame); err != unix.EAGAIN {
				t.Fatal("reading the empty queue gave", err)
			}
			for range frames {
				pass(queue, other)
				pass(other, queue)
				_, _ = unix.Read(other, frame) // another descriptor is empty
			}
			if got := log.readsSinceStop(); got != want {
				t.Fatalf("after %d frames, %d count as swallowed; want %d", frames, got, want)
			}
		}
	}
}
