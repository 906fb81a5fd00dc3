package test

import (
	"bytes"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/network/guesttap/guesttaptest"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/keeper"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// In a lab the copies can only be compared by digests, because the destination
// runs at once. Here the copy engine is driven by hand, and both stay stopped.
//
// A busy machine cannot promise the writer its rate, so each copy goes on until
// the guest has overwritten what was sent, twice over. The rate is only logged.
func TestEveryByteOfALinuxGuestMatchesTwentyTimes(t *testing.T) {
	reserve(t, 6, 2*fleet.GiB)
	dir, err := os.MkdirTemp(workDir, "bytes-")
	must.Do(t, err)
	defer os.RemoveAll(dir)
	image, err := linux.Recipe{Ferry: binary(t)}.Build(filepath.Join(dir, "initrd"))
	must.Do(t, err)
	spec := fleet.Spec{
		Name: "linux", NIC: fleet.NIC{MAC: fleet.MAC{2}, IP: netip.MustParseAddr("100.64.0.1")}, Memory: 256 * fleet.MiB,
		Hypervisor: fleet.QEMU, Guest: image.Guest("linux", fleet.Workload{Dirty: fleet.Dirty{Rate: 900 * fleet.MBps}}), // with pti=off
	}
	spec.Guest.Accelerator = fleet.TCG
	launch := func(staged bool) *keeper.Copy {
		tap := idlePort(t)
		defer tap.Close()
		vm, err := keeper.Launch(t.Context(), keeper.Config{Dir: dir, GuestDirs: guestfile.Anywhere}, spec, nil, tap, staged)
		must.Do(t, err)
		t.Cleanup(func() { vm.Destroy(); vm.Close() })
		return vm
	}

	source := launch(false)
	awaitWrites(t, source, 8*spec.Memory) // far more than booting takes
	for move := 1; move <= 20; move++ {
		destination := launch(true)
		rate, last := copyAndPause(t, source, destination)
		t.Logf("move %d: the guest dirtied %v, and left %v for the pause", move, rate, last)
		if a, b := dump(t, source), dump(t, destination); !bytes.Equal(a, b) {
			t.Fatalf("move %d: the copies differ", move)
		}
		must.Do(t, destination.Resume(nil))
		must.Do(t, source.Destroy())
		source = destination
	}
}

// idlePort is one to which no frame ever comes.
func idlePort(t testing.TB) *os.File {
	port, wire := guesttaptest.NewPort(t)
	unix.Close(wire)
	return port
}

const writerTimeout = 3 * time.Minute

// awaitWrites returns once the guest has written that much.
func awaitWrites(t *testing.T, vm *keeper.Copy, want fleet.Bytes) {
	tracker, err := memory.Track(vm.Memory())
	must.Do(t, err)
	defer tracker.Close()
	all := memory.Span{End: vm.Memory().Pages()}
	must.Do(t, tracker.Protect(all))
	for deadline := time.Now().Add(writerTimeout); want > 0; time.Sleep(20 * time.Millisecond) {
		written, err := tracker.Harvest(all, nil)
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("the guest has stopped writing: %v", err)
		}
		for _, run := range written {
			want -= fleet.Bytes(run.Len()) * fleet.PageSize
		}
	}
}

type unbuffered struct{ net.Conn }

func (unbuffered) Flush() error          { return nil }
func (unbuffered) Format() format.Format { return format.Known }

// copyAndPause leaves the destination ready to resume. It returns the rate at
// which the guest wrote meanwhile, and the size of the last pass.
func copyAndPause(t *testing.T, source, destination *keeper.Copy) (rate fleet.Rate, last fleet.Bytes) {
	tracker, err := memory.Track(source.Memory())
	must.Do(t, err)
	defer tracker.Close()
	must.Do(t, destination.Memory().Clear())
	keys := keyed.NewKeys()
	receiver := pages.NewReceiver(pages.NewMemorySink(destination.Memory()), keys, pages.MaxChannels)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must.Do(t, err)
	defer listener.Close()
	var channels []pages.Conn
	for range pages.MaxChannels {
		near, err := net.Dial("tcp", listener.Addr().String())
		must.Do(t, err)
		defer near.Close()
		far, err := listener.Accept()
		must.Do(t, err)
		defer far.Close()
		go receiver.Serve(unbuffered{far})
		channels = append(channels, unbuffered{near})
	}
	sender := pages.NewSender(source.Memory(), tracker, keys, channels)
	defer sender.Close()

	must.Do(t, sender.Cold(t.Context(), func() {}))
	rate = chase(t, sender, 2*source.Spec().Memory)
	must.Do(t, source.Pause(time.Hour))
	before := sender.Sent()
	must.Do(t, sender.Last(t.Context()))
	devices, err := source.SaveDevices() // after the last pages, so that a write of its own would show
	must.Do(t, err)
	_, err = receiver.Seal(sender.Passes())
	must.Do(t, err)
	must.Do(t, destination.LoadDevices(devices))
	return rate, sender.Sent() - before
}

// chase makes passes until so much has been written, and sent again, and returns
// the rate of that. A page that is written twice between passes counts once.
func chase(t *testing.T, sender *pages.Sender, want fleet.Bytes) fleet.Rate {
	must.Do(t, sender.Hot(t.Context())) // it has pages that the first pass left out
	began, before := time.Now(), sender.Sent()
	for sender.Sent()-before < want {
		if time.Since(began) > writerTimeout {
			t.Fatalf("the guest has written only %v of %v", sender.Sent()-before, want)
		}
		must.Do(t, sender.Hot(t.Context()))
		must.Do(t, sender.WaitAcked(0))
	}
	return (sender.Sent() - before).Per(time.Since(began))
}

func dump(t testing.TB, vm *keeper.Copy) []byte {
	all := make([]byte, vm.Spec().Memory)
	must.Do(t, vm.Memory().Read(0, all))
	return all
}
