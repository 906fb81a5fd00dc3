package standin

import (
	"bytes"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

func TestAWriterAnswersANeglectedFrameUnlessPaused(t *testing.T) {
	wire := must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK, 0))
	defer unix.Close(wire[0])
	defer unix.Close(wire[1])
	m := &machine{nic: nic, witness: must.Get(witness.Create(t.TempDir(), "db-0"))}
	m.tap.Store(int64(wire[0]))
	arp, reply := conversations[0], make([]byte, 100)
	must.Get(unix.Write(wire[1], frame(arp.heard)))

	m.answerOverdueFrames()
	if _, err := unix.Read(wire[1], reply); err != unix.EAGAIN {
		t.Fatalf("a paused VM answered: %v", err)
	}
	m.open.Store(true)
	m.answerOverdueFrames()
	if got := reply[:must.Get(unix.Read(wire[1], reply))]; !bytes.Equal(got, frame(arp.want)) {
		t.Errorf("it answered %x", got)
	}
}
