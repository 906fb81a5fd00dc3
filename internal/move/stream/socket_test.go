package stream

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/system/must"
)

func loopback(t *testing.T) (ours, theirs net.Conn) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	return must.Get(net.Dial("tcp", listener.Addr().String())), must.Get(listener.Accept())
}

func TestAReaderThatExpectsBulkGetsAnyAmount(t *testing.T) {
	sizes := []int{1, 5 * gatheredBytes, 100, gatheredBytes - 1}
	ours, theirs := loopback(t)
	near := openChannel(t, ours, theirs, format.Format{format.Records}, func(far *Conn) {
		far.ExpectBulk(true)
		for _, size := range sizes {
			io.CopyN(far, far, int64(size))
			far.Flush()
		}
	})
	for _, size := range sizes {
		sent, echo := make([]byte, size), make([]byte, size)
		rand.Read(sent)
		must.Get(near.Write(sent))
		must.Do(t, near.Flush())
		if _, err := io.ReadFull(near, echo); err != nil || !bytes.Equal(echo, sent) {
			t.Fatalf("%d bytes did not come back: %v", size, err)
		}
	}
}

func TestAPageSocketFailsAsAnyOther(t *testing.T) {
	ours, theirs := loopback(t)
	socket := forPages(ours)
	for _, step := range []struct {
		do   func() error
		want error
	}{
		{func() error { return socket.SetReadDeadline(time.Now()) }, os.ErrDeadlineExceeded},
		{func() error { return errors.Join(socket.SetReadDeadline(time.Time{}), theirs.Close()) }, io.EOF},
		{socket.Close, net.ErrClosed},
	} {
		must.Do(t, step.do())
		if _, err := socket.Read(make([]byte, 1)); !errors.Is(err, step.want) {
			t.Errorf("reading gave %v, want %v", err, step.want)
		}
	}
}
