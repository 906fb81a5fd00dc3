package test

import (
	"bufio"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	ferrylab "github.com/tallowmere/ferry/internal/lab"
	"github.com/tallowmere/ferry/internal/lab/judge"
)

const twoTenants = `
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, host_link: 2Gbit}
vms:
  - {group: db, at: r0h0, memory: 64MiB, tenant: acme, dirty: {rate: 20MB/s}}
  - {group: web, count: 2, at: r0h1, memory: 16MiB, tenant: shop}
`

func TestTheDemoDrainsItsRack(t *testing.T) {
	l := newLab(t, shipped(t, "demo.yaml"))
	report := l.run()
	if got := committed(report); got != 6 || report.Packets.Lost+report.Packets.Duplicated > 0 {
		t.Errorf("%d VMs moved, and %+v", got, report.Packets)
	}
	if report.Endpoints != 4 || report.Routes != 6 {
		t.Errorf("the report counts %d endpoints and %d routes, and the file has 4 and 6", report.Endpoints, report.Routes)
	}

	var again judge.Report
	saved := l.ferry("lab", "judge", ferrylab.RecordDir(l.dir), "--judge", "safety", "--json")
	if err := json.Unmarshal([]byte(saved), &again); err != nil || !slices.Equal(again.Moves, report.Moves) {
		t.Errorf("the saved record is judged otherwise (%v):\n%s", err, saved)
	}
}

func committed(report *judge.Report) (n int) {
	for _, move := range report.Moves {
		if move.Outcome == "committed" {
			n++
		}
	}
	return n
}

// Every daemon and the lab itself run under the race detector here. The harness
// looks for its reports in their logs.
func TestNoRaces(t *testing.T) {
	l := newLab(t, `
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, host_link: 1Gbit, endpoints: 20, routes: 200}
vms: [{group: web, count: 4, at: r0, memory: 16MiB, dirty: {rate: 1MB/s}, policy: {max_silence: 2s}}]
traffic: [{to: web, from: r1, rate: 200}]
steps:
  - drain: r0
  - power_off: r0
  - undrain: r0
  - {bounce: web-0, via: [r0h0, r0h1], moves: 4}
  - {move: web, to: r0}
faults:
  - {when: {vm: any, phase: copying, nth: 2}, do: kill, target: controller, for: 500ms}
  - {when: {vm: web-0, phase: advertised, nth: 5}, do: kill, target: source, for: 100ms}
  - {when: {at: 1s}, do: wipe, target: reflector, for: 500ms}
`)
	l.bin = binary(t, "-race")
	l.run()
}

func TestPingLosesNothingAcrossTwentyMoves(t *testing.T) {
	l := newLab(t, twoTenants).up()
	ping := l.command("lab", "exec", "--tenant", "acme", "--host", "r1h1", "--", "ping", "-n", "-i", "0.001", l.vm("db-0").IP)
	replies := watchPing(t, ping)

	replies.await(10)
	for i := range 20 {
		l.ferry("move", "db-0", "--to", []string{"r1h0", "r0h0"}[i%2])
	}
	// Ping counts a request that is in flight when it stops as lost. So judge by
	// the replies themselves, up to one that was asked for well after the last move.
	last := replies.await(500)
	for request := 1; request <= last-100; request++ {
		if n := replies.count(request); n != 1 {
			t.Errorf("ping %d of %d was answered %d times", request, last, n)
		}
	}
	if vm := l.vm("db-0"); vm.Host != "r0h0" || vm.Sequence < 21 || vm.State != "running" {
		t.Errorf("after 20 moves: %+v", vm)
	}
}

func TestAnotherTenantCannotReachAVM(t *testing.T) {
	l := newLab(t, twoTenants).up()
	web := l.vm("web-1") // acme has no VM of its own at this address
	for _, host := range []string{web.Host, "r1h0"} {
		for tenant, reaches := range map[string]bool{"shop": true, "acme": false} {
			seconds := "1" // to wait for a reply that must not come
			if reaches {
				seconds = "60"
			}
			r := l.try("lab", "exec", "--tenant", tenant, "--host", host, "--", "ping", "-n", "-c", "3", "-i", "0.1", "-W", seconds, web.IP)
			if (r.code == 0) != reaches || !strings.Contains(r.stdout, "3 packets transmitted") {
				t.Errorf("%s at %s should reach web-1: %v, but %v", tenant, host, reaches, r)
			}
		}
	}
}

func TestAVMThatIsCreatedDuringALabExecLeavesTheNextOneAnAddress(t *testing.T) {
	l := newLab(t, twoTenants).up()
	ping := []string{"lab", "exec", "--tenant", "acme", "--host", "r1h1", "--", "ping", "-n", "-i", "0.1"}
	watchPing(t, l.command(append(ping, l.vm("db-0").IP)...)).await(1)
	l.ferry("vm", "create", "new", "--tenant", "acme", "--memory", "16MiB")
	l.ferry(append(ping, "-c", "1", "-w", "20", l.vm("new").IP)...)
}

func TestNothingIsLeftBehind(t *testing.T) {
	t.Parallel()
	for _, sig := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(sig.String(), func(t *testing.T) {
			l := newLab(t, twoTenants+"steps: [{wait: 10m}]")
			run := l.command("lab", "run", l.file)
			progress, err := run.StderrPipe()
			if err != nil || run.Start() != nil {
				t.Fatal("cannot start the run:", err)
			}
			for lines := bufio.NewScanner(progress); lines.Scan() && !strings.Contains(lines.Text(), "wait 10m"); {
			}
			if len(l.processes()) == 0 {
				t.Fatal("the lab has no processes to leave behind")
			}
			run.Process.Signal(sig)
			run.Wait()
			l.awaitNoProcesses()

			l.up()
			if r := l.try("lab", "up", l.file); r.code != 2 || !strings.Contains(r.stderr, "ferry lab down") {
				t.Errorf("a second lab in the same directory: %v", r)
			}
			l.ferry("lab", "down")
			if _, err := os.Stat(l.dir); len(l.processes()) > 0 || err == nil {
				t.Errorf("down left %v, or its directory", l.processes())
			}
		})
	}
}

// processes lists those that have inherited this lab's environment.
func (l *lab) processes() []string { return inheritors("FERRY_LAB=" + l.dir) }

// inheritors lists the folders in /proc of the processes that have a setting in
// their environment.
func inheritors(setting string) (found []string) {
	all, _ := filepath.Glob("/proc/[0-9]*/environ")
	for _, path := range all {
		if env, _ := os.ReadFile(path); strings.Contains(string(env), setting+"\x00") {
			found = append(found, filepath.Dir(path))
		}
	}
	return found
}

func (l *lab) awaitNoProcesses() {
	for deadline := time.Now().Add(time.Minute); len(l.processes()) > 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			l.t.Fatal("still running:", l.processes())
		}
	}
}

func TestWhatCannotWorkIsRefusedBeforeAnythingStarts(t *testing.T) {
	l := newLab(t, twoTenants)
	for _, tt := range []struct{ name, text, want string }{
		{"a mistake", twoTenants + "step: []", `line 6: unknown key "step"`},
		{"too much memory", strings.NewReplacer("1GiB", "900TiB", "64MiB", "800TiB").Replace(twoTenants), "needs about 800TiB of memory"},
	} {
		if err := os.WriteFile(l.file, []byte(tt.text), 0o644); err != nil {
			t.Fatal(err)
		}
		if r := l.try("lab", "run", l.file); r.code != 2 || !strings.Contains(r.stderr, tt.want) {
			t.Errorf("%s: want %q, got %v", tt.name, tt.want, r)
		}
	}

	nobody := l.command("lab", "run", "/dev/stdin")
	nobody.Stdin, _ = os.Open("../scenarios/demo.yaml")
	nobody.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	nobody.Dir = "/"
	if out, _ := nobody.CombinedOutput(); nobody.ProcessState.ExitCode() != 2 || !strings.Contains(string(out), "needs root") {
		t.Errorf("without root: %v\n%s", nobody.ProcessState, out)
	}
	if _, err := os.Stat(ferrylab.LogDir(l.dir)); err == nil {
		t.Error("something was started")
	}
}
