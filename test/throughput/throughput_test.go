package throughput

import (
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

// startFlow has iperf3 send from the client to the server, and returns once it does.
func startFlow(client, server *guest) (stop func()) {
	start := func(g *guest, args ...string) func() {
		cmd := exec.Command("iperf3", args...)
		must.Do(g.t, g.ns.Start(cmd))
		end := func() {
			cmd.Process.Signal(syscall.SIGKILL)
			cmd.Wait()
		}
		g.t.Cleanup(end)
		return end
	}
	stopServer := start(server, "--server")
	configure(server.t, server.ns, "timeout 60 sh -c 'until ss -Hltn | grep -q :5201; do sleep 0.05; done'")
	stopClient := start(client, "--client", server.nic.IP.String(), "--time", "600")
	awaitProgress(server)
	return func() {
		stopClient()
		stopServer()
	}
}

// awaitProgress waits for more than any of the flow's buffers can hold. iperf3 never connects again.
func awaitProgress(server *guest) {
	server.t.Helper()
	goal := server.received.bytes.Load() + 64<<20
	if !eventually(func() bool { return server.received.bytes.Load() > goal }) {
		server.t.Fatalf("the flow has stopped, after %v", &server.received)
	}
}

func eventually(holds func() bool) bool {
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// wantNoLoss fails unless each guest gets exactly what the other has sent.
func wantNoLoss(a, b *guest) {
	a.t.Helper()
	if !eventually(func() bool { return a.sent.String() == b.received.String() && b.sent.String() == a.received.String() }) {
		a.t.Errorf("%v sent %v, and %v came; %v sent %v, and %v came", a.nic.IP, &a.sent, &b.received, b.nic.IP, &b.sent, &a.received)
	}
}

// measure returns the flow's rate in Gb/s while during runs.
func measure(server *guest, during func()) float64 {
	began, before := time.Now(), server.received.bytes.Load()
	during()
	return 8 * float64(server.received.bytes.Load()-before) / float64(time.Since(began).Nanoseconds())
}

// moveBoth moves the server and the client in turn, that many times in all.
func (f *fabric) moveBoth(client, server *guest, moves int) {
	for n := range moves {
		f.move([]*guest{server, client}[n%2])
		awaitProgress(server)
	}
}

func TestAFlowWithOffloadsLosesNoPacketThroughMoves(t *testing.T) {
	client, server := newGuest(t, 1), newGuest(t, 2)
	f := joinByFerry(t, client, server)
	stop := startFlow(client, server)
	f.moveBoth(client, server, 10)
	stop()
	wantNoLoss(client, server)
}

// BenchmarkOneFlow alternates the bridge and Ferry, and reports their medians. Each of Ferry's
// flows then goes through ten moves, and must lose no packet.
func BenchmarkOneFlow(b *testing.B) {
	var bridge, ferry, moving []float64
	aWhile := func() { time.Sleep(3 * time.Second) }
	for b.Loop() {
		client, server := newGuest(b, 1), newGuest(b, 2)
		joinByBridges(b, client, server)
		stop := startFlow(client, server)
		bridge = append(bridge, measure(server, aWhile))
		stop()
		client.stop()
		server.stop()

		client, server = newGuest(b, 1), newGuest(b, 2)
		f := joinByFerry(b, client, server)
		stop = startFlow(client, server)
		ferry = append(ferry, measure(server, aWhile))
		moving = append(moving, measure(server, func() { f.moveBoth(client, server, 10) }))
		stop()
		wantNoLoss(client, server)
		client.stop()
		server.stop()
	}
	b.Logf("Gb/s in each round: the bridge %.1f, Ferry %.1f, and while moving %.1f", bridge, ferry, moving)
	median := func(rates []float64) float64 { return slices.Sorted(slices.Values(rates))[len(rates)/2] }
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(median(bridge), "bridge-Gb/s")
	b.ReportMetric(median(ferry), "ferry-Gb/s")
	b.ReportMetric(median(moving), "moving-Gb/s")
	b.ReportMetric(100*median(ferry)/median(bridge), "%-of-bridge")
}
