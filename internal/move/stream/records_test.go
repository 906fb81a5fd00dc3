package stream

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/move/records"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/cputime"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A gatheringSocket holds its writes back until it is read from, so they arrive together.
type gatheringSocket struct {
	net.Conn
	held, seen bytes.Buffer
}

func (s *gatheringSocket) Write(p []byte) (int, error) {
	s.seen.Write(p)
	return s.held.Write(p)
}

func (s *gatheringSocket) Read(p []byte) (int, error) {
	s.held.WriteTo(s.Conn)
	return s.Conn.Read(p)
}

// openChannel returns the source's end, and passes the destination's to serve.
func openChannel(t testing.TB, ours, theirs net.Conn, agreed format.Format, serve func(*Conn)) *Conn {
	authority := must.Get(pki.NewAuthority())
	source, destination := must.Get(authority.Identity(pki.Host, "r0h0")), must.Get(authority.Identity(pki.Host, "r1h0"))
	go func() {
		if far, _, _, err := Accept(theirs, destination); err == nil {
			defer far.Close()
			serve(far)
		}
	}()
	near := must.Get(sendHello(t.Context(), ours, source, "r1h0", Hello{Purpose: Channel, Format: agreed}))
	t.Cleanup(func() { near.Close() })
	return near
}

func TestPagesThatArriveWithTheHelloAreKeptAndWereEncrypted(t *testing.T) {
	onOwnClock(t, func(t *testing.T) {
		pages := bytes.Repeat([]byte("a tenant's secret"), 20_000)
		for _, agreed := range []format.Format{nil, {format.Records}} {
			ours, theirs := net.Pipe()
			socket := &gatheringSocket{Conn: ours}
			near := openChannel(t, socket, theirs, agreed, func(far *Conn) {
				io.CopyN(far, far, int64(len(pages)))
				far.Flush()
			})
			must.Get(near.Write(pages))
			must.Do(t, near.Flush())
			if echo, err := io.ReadAll(near); !bytes.Equal(echo, pages) || bytes.Contains(socket.seen.Bytes(), []byte("secret")) {
				t.Errorf("in the format %q, %d bytes came back (%v), or some went in clear", agreed, len(echo), err)
			}
			if _, own := near.writer.(*records.Writer); own != agreed.Has(format.Records) {
				t.Errorf("in the format %q, the writer is a %T", agreed, near.writer)
			}
		}
	})
}

// BenchmarkChannel counts both ends' time, over loopback.
func BenchmarkChannel(b *testing.B) {
	for _, agreed := range []format.Format{nil, {format.Records}} {
		b.Run(fmt.Sprint(agreed), func(b *testing.B) {
			listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
			defer listener.Close()
			ours := must.Get(net.Dial("tcp", listener.Addr().String()))
			near := openChannel(b, ours, must.Get(listener.Accept()), agreed, func(far *Conn) { io.Copy(io.Discard, far) })
			batch, before := make([]byte, 256<<10), cputime.OfProcess()
			b.SetBytes(int64(len(batch)))
			for b.Loop() {
				must.Get(near.Write(batch[:520]))
				must.Get(near.Write(batch))
				must.Work(near.Flush())
			}
			b.ReportMetric((cputime.OfProcess()-before).Seconds()*float64(fleet.GiB)/float64(b.N*len(batch)), "cpu-s/GiB")
		})
	}
}
