package door

import (
	"io"
	"net"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

func linkedPair(t *testing.T) (ends [2]*link) {
	for i, fd := range must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)) {
		file := os.NewFile(uintptr(fd), "link")
		ends[i] = &link{UnixConn: must.Get(net.FileConn(file)).(*net.UnixConn)}
		file.Close()
		t.Cleanup(func() { ends[i].Close() })
	}
	return ends
}

// Bug 2008.
func TestAHolderAddsNothingToHalfAMessage(t *testing.T) {
	clientEnded := make(chan struct{})
	close(clientEnded)
	for said, wantBytes := range map[string]int{"": headerBytes, "()": headerBytes, "()(": 0} {
		ends := linkedPair(t)
		must.Do(t, hold(ends[0], strings.NewReader(said), clientEnded))
		ends[0].Close()
		if sent := must.Get(io.ReadAll(ends[1].UnixConn)); len(sent) != wantBytes {
			t.Errorf("after the door has said %q, the holder sends %d bytes", said, len(sent))
		}
	}
}

func TestAHolderHearsOfAMessageBeforeTheDaemonDoes(t *testing.T) {
	ends := linkedPair(t)
	input, pipe, err := os.Pipe()
	must.Do(t, err)
	defer input.Close()
	ends[0].holder = pipe
	go func() {
		defer pipe.Close()
		_ = ends[0].write(new(frame).reply(statusOK, make([]byte, maxFrameBytes/2))) // which is more than a socket holds
	}()
	next := func(from io.Reader) byte {
		var one [1]byte
		must.Get(from.Read(one[:]))
		return one[0]
	}
	if said := next(input); said != messageBegins {
		t.Fatalf("while the message is under way, the holder has heard %q", said)
	}
	must.Get(ends[1].read())
	if said := next(input); said != messageEnds {
		t.Errorf("after the message, the holder has heard %q", said)
	}
}
