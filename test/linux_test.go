package test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/lab/qemubench"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/system/must"
)

// The guests here are emulated, on a busy machine, so their policies are patient.

func TestTheLinuxScenario(t *testing.T) {
	if report := newLab(t, shipped(t, "linux.yaml")).run(); report.Packets.Lost+report.Packets.Duplicated > 0 {
		t.Errorf("%+v", report.Packets)
	}
}

// TestFaultsWithLinuxGuests has the guests keep their clients' writes on a disk,
// so the judge's check of the clients' history is a check of the disk too.
func TestFaultsWithLinuxGuests(t *testing.T) {
	t.Parallel()
	const guest = "memory: 192MiB, hypervisor: qemu, disk: true, fill: {zero: 0.9}, dirty: {rate: 5MB/s, working_set: 0.1}, policy: {max_silence: 500ms}"
	for _, m := range mishaps() {
		if m.target == scenario.Source || m.target == scenario.Destination {
			t.Run(m.fault().String(), func(t *testing.T) { newLab(t, m.story(guest, "host_memory: 2GiB")).run() })
		}
	}
}

// bootLinux starts a fleet, and creates in it, as an operator would, a guest that
// runs script. It returns the guest's address.
func bootLinux(t *testing.T, script string, programs ...string) (l *lab, ip string) {
	l = newLab(t, "fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB}").up()
	image, err := linux.Recipe{Ferry: l.bin, Programs: programs, Script: script}.Build(filepath.Join(filepath.Dir(l.file), "initrd"))
	if err != nil {
		t.Fatal(err)
	}
	g := image.Guest("linux", fleet.Workload{Fill: fleet.Fill{Zero: 0.8}, Dirty: fleet.Dirty{Rate: 20 * fleet.MBps, WorkingSet: 0.2}})
	l.ferry("vm", "create", "linux", "--at", "r0h0", "--memory", "256MiB", "--cpus", "2", "--max-silence", "500ms",
		"--kernel", g.Kernel, "--initrd", g.Initrd, "--cmdline", g.Cmdline, "--device", "virtio-rng-pci")
	return l, l.vm("linux").IP
}

// client is a command at a host that the guest never comes to.
func (l *lab) client(argv ...string) *exec.Cmd {
	return l.command(append([]string{"lab", "exec", "--tenant", "default", "--host", "r1h1", "--"}, argv...)...)
}

// awaitPort returns once the guest accepts connections on a port. It has made one.
func (l *lab) awaitPort(ip, port string) {
	l.t.Helper()
	if out, err := l.client("bash", "-c", "until : </dev/tcp/$0/$1; do sleep 0.2; done 2>/dev/null", ip, port).CombinedOutput(); err != nil {
		l.t.Fatalf("the guest never listened: %v\n%s", err, out)
	}
}

// converse starts cmd, and returns its standard input and output.
func converse(t *testing.T, cmd *exec.Cmd) (io.Writer, *bufio.Reader) {
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	cmd.Stderr = cmd.Stdout
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Wait() })
	return in, bufio.NewReader(out)
}

// bounceDuring repeats exchange while the guest is moved twenty times, with at
// least one exchange before and after each move. It returns how many there were.
func (l *lab) bounceDuring(exchange func(n int) error) int {
	var done atomic.Int64
	var enough atomic.Bool
	failed := make(chan error, 1)
	go func() {
		defer close(failed)
		for n := 1; !enough.Load(); n++ {
			if err := exchange(n); err != nil {
				failed <- fmt.Errorf("exchange %d: %w", n, err)
				return
			}
			done.Add(1)
		}
	}()
	for move := 0; move <= 20; move++ {
		for before := done.Load(); done.Load() < before+2; time.Sleep(time.Millisecond) {
			if len(failed) > 0 {
				l.t.Fatalf("after %d moves: %v", move, <-failed)
			}
		}
		if move < 20 {
			l.ferry("move", "linux", "--to", []string{"r1h0", "r0h0"}[move%2])
		}
	}
	enough.Store(true)
	if <-failed != nil {
		l.t.Fatal("the last exchange failed")
	}
	return int(done.Load())
}

func TestTCPAndPingSurviveTwentyMovesOfLinux(t *testing.T) {
	l, ip := bootLinux(t, "nc -ll -p 7 -e cat &")
	l.awaitPort(ip, "7")
	replies := watchPing(t, l.client("ping", "-n", "-i", "0.002", ip))
	replies.await(10)

	// A broken connection would end nc, which makes no other.
	in, out := converse(t, l.client("busybox", "nc", ip, "7"))
	random := rand.NewChaCha8([32]byte{})
	sent, echoed := make([]byte, 32<<10), make([]byte, 32<<10)
	n := l.bounceDuring(func(int) error {
		random.Read(sent)
		in.Write(sent)
		if _, err := io.ReadFull(out, echoed); err != nil || !bytes.Equal(sent, echoed) {
			return fmt.Errorf("the echo differs, or is cut short: %v", err)
		}
		return nil
	})

	last := replies.await(500) - 100
	for request := 1; request <= last; request++ {
		if n := replies.count(request); n != 1 {
			t.Errorf("ping %d of %d was answered %d times", request, last, n)
		}
	}
	t.Logf("%v echoed and %d pings answered", fleet.Bytes(n*len(sent)), last)
}

func TestRedisCountsExactlyThroughTwentyMoves(t *testing.T) {
	const counters = 4
	l, ip := bootLinux(t, "redis-server --protected-mode no --save '' --daemonize yes", "redis-server")
	l.awaitPort(ip, "6379")
	in, out := converse(t, l.client("redis-cli", "-h", ip))
	ask := func(command string) string {
		fmt.Fprintln(in, command)
		answer, _ := out.ReadString('\n')
		return strings.TrimSpace(answer)
	}

	connection := ask("CLIENT ID")
	n := l.bounceDuring(func(n int) error {
		for i := range counters {
			if got := ask(fmt.Sprint("INCR counter", i)); got != fmt.Sprint(n) {
				return fmt.Errorf("counter %d is %q", i, got)
			}
		}
		return nil
	})
	if now := ask("CLIENT ID"); now != connection {
		t.Errorf("redis-cli reconnected: it was client %s, and is %s", connection, now)
	}
	for i := range counters {
		if total, err := l.client("redis-cli", "-h", ip, "GET", fmt.Sprint("counter", i)).Output(); string(total) != fmt.Sprintln(n) {
			t.Errorf("counter %d is %q after %d increments, %v", i, total, n, err)
		}
	}
	t.Logf("%d increments", counters*n)
}

func TestAHostWithoutTheGuestsDiskRefusesIt(t *testing.T) {
	l := newLab(t, "fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB}").up()
	disk := filepath.Join(filepath.Dir(l.file), "disk")
	must.Do(t, os.WriteFile(disk, make([]byte, fleet.MiB), 0o600))
	l.ferry("vm", "create", "guest", "--at", "r0h0", "--memory", "64MiB", "--max-silence", "500ms", "--disk", disk)

	must.Do(t, os.Rename(disk, disk+".away"))
	if r := l.try("move", "guest", "--to", "r1h0"); r.code != 3 || !strings.Contains(r.String(), "storage that every host sees") {
		t.Errorf("want a refusal: %v", r)
	}
	must.Do(t, os.Rename(disk+".away", disk))
	l.ferry("move", "guest", "--to", "r1h0")
}

func TestTheComparisonWithQEMURuns(t *testing.T) {
	table := newLab(t, "fleet: {racks: 1, hosts_per_rack: 1, host_memory: 1GiB}").ferry("bench", "qemu", "quiet", "--runs", "1", "--only", "^qemu$")
	if !strings.Contains(table, "1/1") {
		t.Error(table)
	}
}

func TestFerryAndQEMUWithTLSBothMoveTheTinyGuest(t *testing.T) {
	table := newLab(t, "fleet: {racks: 1, hosts_per_rack: 1, host_memory: 1GiB}").ferry("bench", "qemu", "tiny", "--runs", "1", "--json", "--only", "^ferry$|^qemu tls")
	if strings.Count(table, `"moved":1`) != 2 || strings.Count(table, "cpu_per_gib") != 2 {
		t.Fatal(table)
	}
	// Bug 350. The tiny guest uses a quarter of its memory, and Linux all of it.
	var ferry qemubench.Result
	must.Do(t, json.NewDecoder(strings.NewReader(table[strings.Index(table, "{"):])).Decode(&ferry))
	if ferry.WireBytes < 256*fleet.MiB || ferry.WireBytes > 900*fleet.MiB {
		t.Errorf("Ferry sent %v, so it did not move the tiny guest", ferry.WireBytes)
	}
}
