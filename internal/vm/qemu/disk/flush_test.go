package disk

import (
	"io"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

// When a handshake's ten seconds run out, QEMU shuts its socket down, and then fails to send its
// answer. Here the client shuts the socket down, so that no test has to wait for that moment.
func TestQEMUSurvivesAHandshakeThatIsCutShort(t *testing.T) {
	dir := must.Get(os.MkdirTemp("", "flusher")) // a test's name would not fit in a socket's path
	defer os.RemoveAll(dir)
	f, listener, err := NewFlusher(dir)
	must.Do(t, err)
	server := exec.Command("qemu-storage-daemon", "--blockdev", "null-co,node-name=disk",
		"--nbd-server", "addr.type=fd,addr.str=3", "--export", "nbd,id=flusher,node-name=disk,name=")
	server.ExtraFiles = []*os.File{listener}
	must.Do(t, server.Start())
	listener.Close()
	defer server.Wait()
	defer server.Process.Kill()
	must.Do(t, f.flush())

	socket := must.Get(f.dial())
	defer socket.Close()
	must.Get(io.CopyN(io.Discard, socket, 18)) // the greeting
	must.Do(t, unix.Shutdown(int(socket.Fd()), unix.SHUT_RD))
	if shakeHands(socket) == nil {
		t.Fatal("the handshake was not cut short")
	}
	for hangUp := []unix.PollFd{{Fd: int32(socket.Fd())}}; hangUp[0].Revents == 0; {
		_, _ = unix.Poll(hangUp, -1) // a signal only makes it look again
	}

	must.Do(t, unix.Shutdown(int(f.socket.Fd()), unix.SHUT_RDWR))
	f.Flush() // which finds its own connection broken
	if err := f.flush(); err != nil {
		t.Errorf("QEMU no longer flushes: %v", err)
	}
}
