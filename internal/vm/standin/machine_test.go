package standin

import (
	"bytes"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/standin/guest"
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

// stuckGuest names a process that is an idle guest whose first thread never serves its TAP, which is
// its standard input. A guest's threads would block the test's own garbage collector.
const stuckGuest = "stuck-guest"

func init() {
	if os.Args[0] != stuckGuest {
		return
	}
	m := &machine{guest: guest.New(make([]byte, fleet.MiB), "idle-0", fleet.Workload{}), nic: nic}
	m.open.Store(true)
	m.startWriters()
	time.Sleep(time.Minute)
	os.Exit(0)
}

// Bug 226.
func TestAnIdleGuestAnswersWhileItsFirstThreadIsStuck(t *testing.T) {
	wire := must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
	tap, client := os.NewFile(uintptr(wire[0]), "tap"), os.NewFile(uintptr(wire[1]), "client")
	defer tap.Close()
	defer client.Close()
	vm := exec.Cmd{Path: "/proc/self/exe", Args: []string{stuckGuest}, Env: RuntimeSettings, Stdin: tap}
	if err := vm.Start(); err != nil {
		t.Fatal(err)
	}
	defer vm.Wait()
	defer vm.Process.Kill()

	arp, reply := conversations[0], make([]byte, 100)
	must.Get(client.Write(frame(arp.heard)))
	if err := client.SetReadDeadline(time.Now().Add(30 * time.Second)); err != nil {
		t.Fatal(err)
	}
	if n, err := client.Read(reply); err != nil || !bytes.Equal(reply[:n], frame(arp.want)) {
		t.Errorf("it answered %x, %v", reply[:n], err)
	}
}
