package pages

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// BenchmarkFirstPass copies a VM of random memory through TLS over loopback, with no
// limit on its rate. It reports that rate, and the CPU time of both ends together.
func BenchmarkFirstPass(b *testing.B) {
	const size = 2 * fleet.GiB
	for _, channels := range []int{1, 4, 8, 12, 16} {
		b.Run(fmt.Sprintf("%d-channels", channels), func(b *testing.B) {
			var cpu, clock time.Duration
			for b.Loop() {
				spec := standin(size, fleet.Workload{})
				from, to := launch(b, spec, false), launch(b, spec, true)
				tracker := must.Get(memory.Track(from.Memory()))
				sender := NewSender(from.Memory(), tracker, testKeys, dialOverTLS(b, NewReceiver(NewMemorySink(to.Memory()), testKeys, channels), channels))

				cpuBefore, began := cpuTime(), time.Now()
				must.Do(b, sender.Cold(b.Context(), func() {}))
				must.Do(b, sender.WaitAcked(0))
				cpu, clock = cpu+cpuTime()-cpuBefore, clock+time.Since(began)

				tracker.Close()
				from.Destroy()
				to.Destroy()
			}
			sent := size * fleet.Bytes(b.N)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(sent.Per(clock)/fleet.Gbit), "Gbit")
			b.ReportMetric(1e3*cpu.Seconds()*float64(fleet.GiB)/float64(sent), "cpu-ms/GiB")
		})
	}
}

func dialOverTLS(b *testing.B, receiver *Receiver, channels int) (conns []Conn) {
	authority := must.Get(pki.NewAuthority())
	source, destination := must.Get(authority.Identity(pki.Host, "r0h0")), must.Get(authority.Identity(pki.Host, "r1h0"))
	host := fleet.Host{Name: "r1h0", Addr: netip.MustParseAddr("127.0.74.1")}
	listener := must.Get(net.Listen("tcp", netip.AddrPortFrom(host.Addr, fleet.CopyPort).String()))
	defer listener.Close()
	for range channels {
		go func() {
			conn, _, _, err := stream.Accept(must.Get(listener.Accept()), destination)
			must.Work(err)
			defer conn.Close()
			receiver.Serve(conn)
		}()
		conn := must.Get(stream.Dial(b.Context(), source, host, stream.Hello{Purpose: stream.Channel}))
		b.Cleanup(func() { conn.Close() })
		conns = append(conns, conn)
	}
	return conns
}
