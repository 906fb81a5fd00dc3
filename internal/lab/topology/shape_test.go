package topology

import (
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// flood sends as fast as it can until the test ends.
func flood(sender, receiver *net.TCPConn) {
	go func() {
		for buf := make([]byte, fleet.MiB); ; {
			if _, err := receiver.Read(buf); err != nil {
				return
			}
		}
	}()
	go func() {
		for buf := make([]byte, fleet.MiB); ; {
			if _, err := sender.Write(buf); err != nil {
				return
			}
		}
	}()
}

func TestALinkCarriesNoMoreThanItsRate(t *testing.T) {
	const link, uplink, slowed = 200 * fleet.Mbit, 100 * fleet.Mbit, 50 * fleet.Mbit
	tests := []struct {
		name, from, to, slow string
		limit                fleet.Rate
	}{
		{"within a rack", "a", "b", "", link},
		{"out of a rack", "a", "x", "", uplink},
		{"into a rack", "x", "a", "", uplink},
		{"a slowed host", "b", "a", "a", slowed},
		{"a slowed uplink", "a", "c", "r1", slowed},
		{"a slowed link that was unshaped", "x", "a", "x", slowed},
	}
	for _, tt := range tests {
		t.Run(tt.name, func(t *testing.T) {
			bed := newTestbed(t, testPlan(link, uplink))
			if tt.slow != "" {
				must.Do(t, bed.Slow(tt.slow, slowed))
				defer func() { must.Do(t, bed.Slow(tt.slow, 0)) }()
			}
			const size = 2 * fleet.MiB
			sender, receiver := bed.stream(tt.from, tt.to, 0x20)
			start := time.Now()
			go sender.Write(make([]byte, size))
			_, err := io.CopyN(io.Discard, receiver, int64(size))
			must.Do(t, err)
			if took := time.Since(start); size > tt.limit.In(took)+Burst(tt.limit) {
				t.Errorf("%s passed in %s, which is over %s", size, took, tt.limit.Bits())
			}
			if r := bed.reading("a"); max(r.In, r.Out) < size {
				t.Errorf("a's link counted %s out and %s in, want %s", r.Out, r.In, size)
			}
		})
	}
}

func TestUrgentPacketsOvertakeBulk(t *testing.T) {
	if got, want := finishingOrder(t, testPlan(0, 0)), []byte{0, 0x28, 0x20}; !slices.Equal(got, want) {
		t.Errorf("the classes finished in the order %x, want %x", got, want)
	}
}

func TestNothingOvertakesInOneQueue(t *testing.T) {
	plan := testPlan(0, 0)
	plan.OneQueue = true
	if got, want := finishingOrder(t, plan), []byte{0x20, 0x28, 0}; !slices.Equal(got, want) {
		t.Errorf("the classes finished in the order %x, want %x", got, want)
	}
}

// finishingOrder queues packets of each class at an uplink, the least urgent
// first, and returns their TOS bytes in the order in which the classes got through.
func finishingOrder(t *testing.T, plan Plan) (finished []byte) {
	bed := newTestbed(t, plan)
	must.Do(t, bed.Slow("r0", fleet.Mbit/100))
	receiver := bed.listenUDP("c", bed.addrs["c"])
	must.Do(t, receiver.SetReadBuffer(int(fleet.MiB)))
	sender := bed.listenUDP("a", bed.addrs["a"])
	file, err := sender.File()
	must.Do(t, err)
	defer file.Close()

	// The link all but stands still until everything is queued: the least of the
	// classes would take it most of a minute.
	const each = 32
	for _, tos := range []int{0x20, 0x28, 0} {
		must.Do(t, unix.SetsockoptInt(int(file.Fd()), unix.IPPROTO_IP, unix.IP_TOS, tos))
		packet := make([]byte, 8000)
		packet[0] = byte(tos)
		if tos != 0x20 {
			packet = packet[:2000]
		}
		for range each {
			_, err := sender.WriteTo(packet, receiver.LocalAddr())
			must.Do(t, err)
		}
	}
	must.Do(t, bed.Slow("r0", fleet.Mbit))
	seen := map[byte]int{}
	for buf := make([]byte, 1); len(finished) < len(priorities); {
		_, err := receiver.Read(buf)
		must.Do(t, err)
		if seen[buf[0]]++; seen[buf[0]] == each {
			finished = append(finished, buf[0])
		}
	}
	return finished
}

// BenchmarkBulk fills a 10 Gb/s link or a 13 Gb/s uplink. It reports what that
// carried, and the round trips of a tenant and of the bulk itself meanwhile.
func BenchmarkBulk(b *testing.B) {
	paths := []struct {
		link  string
		flows []string
	}{{"a", []string{"ac"}}, {"r0", []string{"ac", "bd"}}, {"r0", []string{"ac", "bd", "ad", "bc", "ac", "bd", "ad", "bc"}}}
	for _, path := range paths {
		for _, congestion := range []string{"bbr", "cubic"} {
			b.Run(fmt.Sprintf("%s/%d/%s", path.link, len(path.flows), congestion), func(b *testing.B) {
				bed := newTestbed(b, testPlan(10*fleet.Gbit, 13*fleet.Gbit))
				var sender, receiver *net.TCPConn
				for _, flow := range path.flows {
					sender, receiver = bed.stream(flow[:1], flow[1:], 0x20)
					bed.tune(sender, func(fd int) error {
						return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestion)
					})
					flood(sender, receiver)
				}
				before := bed.reading(path.link)
				trips := roundTrips(b, bed)
				after := bed.reading(path.link)
				b.ReportMetric(float64((after.Out-before.Out).Per(after.To.Sub(before.From))/fleet.Gbit), "Gbit")
				b.ReportMetric(float64(trips[len(trips)/2].Microseconds()), "tenant-p50-µs")
				b.ReportMetric(float64(trips[len(trips)*99/100].Microseconds()), "tenant-p99-µs")
				bed.tune(sender, func(fd int) error {
					info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
					b.ReportMetric(float64(info.Rtt), "bulk-rtt-µs")
					b.ReportMetric(float64(info.Total_retrans), "resent")
					return err
				})
			})
		}
	}
}

// roundTrips probes from c to a every millisecond, and returns the times sorted.
func roundTrips(b *testing.B, bed *testbed) (trips []time.Duration) {
	client, server := bed.stream("c", "a", 0)
	go io.Copy(server, server)
	for buf := make([]byte, 128); b.Loop(); time.Sleep(time.Millisecond) {
		start := time.Now()
		client.Write(buf)
		_, err := io.ReadFull(client, buf)
		must.Do(b, err)
		trips = append(trips, time.Since(start))
	}
	slices.Sort(trips)
	return trips
}
