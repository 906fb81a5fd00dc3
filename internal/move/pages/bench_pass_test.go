package pages

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/keeper"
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

				warmFreeMemory(size)
				cpuBefore, began := cpuTime(), time.Now()
				must.Do(b, sender.Cold(b.Context(), func() {}))
				must.Do(b, sender.WaitAcked(0))
				cpu, clock = cpu+cpuTime()-cpuBefore, clock+time.Since(began)

				sender.Close()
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

// BenchmarkWholeMove is BenchmarkFirstPass on the usual channels, with the checks and the freeing of
// the source. It reports each step's CPU time for a GiB that is sent. The VM moves on from each copy,
// so only the first move, which is not counted, reads memory as the VM's boot left it.
func BenchmarkWholeMove(b *testing.B) {
	for _, vm := range []struct {
		name  string
		size  fleet.Bytes
		holes float64
	}{{"small", 64 * fleet.MiB, 0}, {"full", 2 * fleet.GiB, 0}, {"scattered", 2 * fleet.GiB, 0.25}, {"sparse", 8 * fleet.GiB, 0.95}} {
		b.Run(vm.name, func(b *testing.B) {
			spec := standin(vm.size, fleet.Workload{Fill: fleet.Fill{Zero: vm.holes}})
			from := timeMove(b, launch(b, spec, false), map[string]time.Duration{})
			steps := map[string]time.Duration{}
			for b.Loop() {
				from = timeMove(b, from, steps)
			}
			sent := float64(b.N) * (1 - vm.holes) * float64(vm.size) / float64(fleet.GiB)
			b.ReportMetric(0, "ns/op")
			for step, took := range steps {
				b.ReportMetric(1e3*took.Seconds()/sent, step+"-ms/GiB")
			}
		})
	}
}

func timeMove(b *testing.B, from *keeper.Copy, steps map[string]time.Duration) (to *keeper.Copy) {
	step := func(name string, do func() error) {
		before, began := cpuTime(), time.Now()
		must.Do(b, do())
		took := cpuTime() - before
		steps[name] += took
		steps["all"] += took
		if name == "pass" {
			steps["clock"] += time.Since(began)
		}
	}
	to = launch(b, from.Spec(), true)
	tracker := must.Get(memory.Track(from.Memory()))
	defer tracker.Close()
	conns := dialOverTLS(b, NewReceiver(NewMemorySink(to.Memory()), testKeys, usualChannels), usualChannels)
	sender := NewSender(from.Memory(), tracker, testKeys, conns)
	warmFreeMemory(from.Spec().Memory)
	step("pass", func() error { return errors.Join(sender.Cold(b.Context(), func() {}), sender.WaitAcked(0)) })
	step("check", func() error { return sender.CheckTracking(b.Context()) })
	step("verify", func() error {
		_, err := DigestRegion(b.Context(), from.Memory(), testKeys.Check, usualChannels)
		return err
	})
	step("unmap", func() error {
		sender.Close()
		for _, conn := range conns {
			conn.(*stream.Conn).Close()
		}
		for before := time.Duration(0); cpuTime()-before > time.Millisecond; time.Sleep(2 * unmapDelay) {
			before = cpuTime()
		}
		return nil
	})
	step("free", from.Memory().Clear)
	from.Destroy()
	return to
}

// BenchmarkScatteredPages changes a few bytes in one page of every sixteen, and sends those pages whole or as patches.
func BenchmarkScatteredPages(b *testing.B) {
	const size, step = fleet.GiB, 16
	for name, pass := range map[string]func(*Sender, context.Context) error{"hot": (*Sender).Hot, "patches": (*Sender).CatchUp} {
		b.Run(name, func(b *testing.B) {
			spec := standin(size, fleet.Workload{})
			from, to := launch(b, spec, false).Memory(), launch(b, spec, true).Memory()
			tracker := must.Get(memory.Track(from))
			defer tracker.Close()
			sender := NewSender(from, tracker, testKeys, dialOverTLS(b, NewReceiver(NewMemorySink(to), testKeys, usualChannels), usualChannels))
			defer sender.Close()
			must.Do(b, sender.Cold(b.Context(), func() {}))
			var cpu time.Duration
			for b.Loop() {
				for first := step; first < from.Pages(); first += step {
					writeAsGuest(b, from, first+rand.IntN(step), fmt.Append(nil, rand.Int()))
				}
				before := cpuTime()
				must.Do(b, errors.Join(pass(sender, b.Context()), sender.WaitAcked(0)))
				cpu += cpuTime() - before
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(1e3*cpu.Seconds()*step/float64(b.N), "cpu-ms/GiB")
		})
	}
}

// BenchmarkLastPass times the last pass of an idle VM of 32 GiB, which is all scan. The VM is first
// untouched. It then counts as touched, with one thread for each channel and with as many as a pause uses.
func BenchmarkLastPass(b *testing.B) {
	spec := standin(32*fleet.GiB, fleet.Workload{Fill: fleet.Fill{Zero: 1}})
	from, channels := launch(b, spec, false).Memory(), max(runtime.NumCPU()/2, 1)
	tracker := must.Get(memory.Track(from))
	defer tracker.Close()
	sender := NewSender(from, tracker, testKeys, dial(b, NewReceiver(NewMemorySink(launch(b, spec, true).Memory()), testKeys, channels), channels))
	defer sender.Close()
	must.Do(b, sender.Cold(b.Context(), func() {}))
	last := func(b *testing.B) {
		for b.Loop() {
			must.Do(b, errors.Join(sender.Last(b.Context()), sender.WaitAcked(0)))
		}
	}
	b.Run("untouched", last)
	sender.touched.add(memory.Span{End: from.Pages() / sender.stripe})
	for _, sender.scanners = range []int{channels, sender.scanners} {
		b.Run(fmt.Sprintf("%d-threads", sender.scanners), last)
	}
}

// warmFreeMemory touches and frees some memory. If this machine is a VM, its host may have taken its free pages back.
func warmFreeMemory(size fleet.Bytes) {
	touched := must.Get(unix.Mmap(-1, 0, int(min(size, 2*fleet.GiB)*5/4), unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	unix.Madvise(touched, unix.MADV_HUGEPAGE)
	unix.Madvise(touched, unix.MADV_POPULATE_WRITE)
	unix.Munmap(touched)
}

func dialOverTLS(b *testing.B, receiver *Receiver, channels int) (conns []Conn) {
	authority := must.Get(pki.NewAuthority())
	source, destination := must.Get(authority.Identity(pki.Host, "r0h0")), must.Get(authority.Identity(pki.Host, "r1h0"))
	host := fleet.Host{Name: "r1h0", Addr: netip.AddrFrom4([4]byte{127, 74, byte(os.Getpid() >> 8), byte(os.Getpid())})}
	listener := must.Get(net.Listen("tcp", netip.AddrPortFrom(host.Addr, fleet.CopyPort).String()))
	defer listener.Close()
	for range channels {
		go func() {
			conn, _, _, err := stream.Accept(must.Get(listener.Accept()), destination)
			must.Work(err)
			defer conn.Close()
			receiver.Serve(conn)
		}()
		conn := must.Get(stream.Dial(b.Context(), source, host, stream.Hello{Purpose: stream.Channel, Format: format.Known}))
		b.Cleanup(func() { conn.Close() })
		conns = append(conns, conn)
	}
	return conns
}
