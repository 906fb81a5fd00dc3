package destination

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A scribbler is a hypervisor that writes to the memory as it loads device state, as QEMU may.
type scribbler struct {
	region memory.Region
	writes []byte
}

func (s scribbler) Memory() memory.Region { return s.region }
func (s scribbler) UnloadDevices() error  { return nil }

func (s scribbler) LoadDevices([]byte) error {
	_, err := s.region.File.WriteAt(s.writes, 3*fleet.PageSize)
	return err
}

type unbuffered struct{ io.ReadWriter }

func (unbuffered) Flush() error          { return nil }
func (unbuffered) Format() format.Format { return format.Known }

// afterOnePass returns the checker of an empty copy, and what an honest source says of its pause.
func afterOnePass(t *testing.T, writes []byte) (*checker, stream.Message) {
	file := os.NewFile(uintptr(must.Get(unix.MemfdCreate("guest", unix.MFD_CLOEXEC))), "guest")
	t.Cleanup(func() { file.Close() })
	region := memory.Region{File: file, Pid: os.Getpid(), Size: fleet.MiB}
	must.Do(t, file.Truncate(int64(region.Size)))
	keys := keyed.NewKeys()
	sink := pages.NewMemorySink(region)
	receiver := pages.NewReceiver(sink, keys, 1)
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	go receiver.Serve(unbuffered{far})

	// A memory of no pages has nothing to track, and the same digest as one of zeros.
	sender := pages.NewSender(memory.Region{}, nil, keys, []pages.Conn{unbuffered{near}})
	must.Do(t, sender.Last(t.Context()))
	must.Do(t, sender.WaitAcked(0))
	return &checker{pages: receiver, sink: sink, vm: scribbler{region, writes}}, stream.Message{Passes: 1, Digest: sender.Digest(), Devices: []byte("state")}
}

func TestACopyPassesOnlyWithTheSourcesDigest(t *testing.T) {
	honest, paused := afterOnePass(t, nil)
	must.Do(t, honest.check(t.Context(), paused))

	other, paused := afterOnePass(t, nil)
	paused.Digest++
	if err := other.check(t.Context(), paused); !errors.Is(err, pages.ErrNotIdentical) {
		t.Errorf("with another digest, the check gave %v", err)
	}
}

func TestMemoryIsReadAgainAfterAPauseIsCalledOff(t *testing.T) {
	for _, writes := range [][]byte{nil, {7}} {
		c, paused := afterOnePass(t, writes) // from a source that is too old to send pages again
		must.Do(t, c.check(t.Context(), paused))
		if _, err := c.undo(t.Context()); (err != nil) != (writes != nil) {
			t.Errorf("after the hypervisor wrote %v, undoing the check gave %v", writes, err)
		}
	}
}

func TestACopyAsksForThePagesThatItsHypervisorWroteAndNeverRunsWithoutThem(t *testing.T) {
	c, paused := afterOnePass(t, []byte{7})
	c.sendsAgain = true
	must.Do(t, c.check(t.Context(), paused))
	if rewritten, err := c.undo(t.Context()); err != nil || !slices.Equal(rewritten, []uint32{3}) {
		t.Errorf("undoing the check asks for the pages %v, %v", rewritten, err)
	}
	if err := c.check(t.Context(), paused); !errors.Is(err, pages.ErrNotIdentical) {
		t.Errorf("without that page, the next check gave %v", err)
	}
}
