package test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

const threeRacks = `
fleet: {racks: 3, hosts_per_rack: 2, host_memory: 1GiB, host_link: 1Gbit, rack_uplink: 1Gbit}
vms:
  - {group: web, count: 8, at: r0, memory: 16MiB, policy: {max_silence: 2s}}
  - {group: app, count: 2, at: r1, memory: 16MiB, policy: {max_silence: 2s}}
`

// threeRacksInUse has VMs of the one tenant on every host.
const threeRacksInUse = threeRacks + "  - {group: far, count: 2, at: r2, memory: 16MiB}\n"

// A listedJob is an item of `ferry history --json`.
type listedJob struct {
	Order    struct{ ID, Drain string }
	Outcome  string
	Paused   bool
	Due      time.Time
	Progress struct{ Moved, Moving int }

	Preparation struct{ Copies int }
}

func (l *lab) decode(into any, args ...string) {
	l.t.Helper()
	if err := json.Unmarshal([]byte(l.ferry(append(args, "--json")...)), into); err != nil {
		l.t.Fatal(err)
	}
}

// awaitJob waits until the history has the job, and it is as wanted.
func (l *lab) awaitJob(id string, wanted func(listedJob) bool) listedJob {
	l.t.Helper()
	for until := time.Now().Add(2 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		var jobs []listedJob
		l.decode(&jobs, "history")
		if i := slices.IndexFunc(jobs, func(j listedJob) bool { return j.Order.ID == id && wanted(j) }); i >= 0 {
			return jobs[i]
		} else if time.Now().After(until) {
			l.t.Fatalf("job %s is not as wanted: %+v", id, jobs)
		}
	}
}

func (l *lab) placement() map[string]string {
	var vms []listedVM
	l.decode(&vms, "vm", "list")
	hosts := map[string]string{}
	for _, vm := range vms {
		hosts[vm.Name] = vm.Host
	}
	return hosts
}

// expect runs a command that must end with the code, and say all these things.
func (l *lab) expect(code int, command string, said ...string) {
	l.t.Helper()
	r := l.try(strings.Fields(command)...)
	if r.code != code || slices.ContainsFunc(said, func(text string) bool { return !strings.Contains(r.stdout+r.stderr, text) }) {
		l.t.Fatalf("ferry %s: want exit code %d and %q; got %v", command, code, said, r)
	}
}

// startPaused starts the job "slow", which drains the places too slowly to end
// by itself, closes its terminal, and pauses it.
func (l *lab) startPaused(places ...string) {
	l.t.Helper()
	drain := l.command(append([]string{"drain", "--id", "slow", "--bandwidth", "40Mbit"}, places...)...)
	progress, err := drain.StderrPipe()
	if err != nil || drain.Start() != nil {
		l.t.Fatal("cannot start the drain:", err)
	}
	lines := bufio.NewReader(progress)
	cluster, _ := lines.ReadString('\n')
	plan, _ := lines.ReadString('\n')
	drain.Process.Signal(syscall.SIGHUP)
	drain.Wait()
	if !strings.Contains(cluster, "the lab in "+l.dir) || !strings.Contains(plan, "bandwidth cap at 40Mbit (job slow)") {
		l.t.Fatalf("the drain began with %q", cluster+plan)
	}
	l.expect(0, "pause", "paused: drain "+places[0], "its window still ends")
}

// signal signals the process of one of this lab's daemons.
func (l *lab) signal(node string, signal syscall.Signal) {
	l.t.Helper()
	syscall.Kill(l.pid(node), signal)
}

// pid finds the process of one of this lab's daemons.
func (l *lab) pid(node string) int {
	l.t.Helper()
	commands, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range commands {
		if command, _ := os.ReadFile(path); bytes.Contains(command, []byte(filepath.Join(l.dir, "nodes", node, "certs"))) {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			return pid
		}
	}
	l.t.Fatal(node, "is not running")
	return 0
}

func TestAPausedDrainOutlivesItsTerminalAndItsController(t *testing.T) {
	l := newLab(t, threeRacks).up()
	home := l.placement()
	l.startPaused("r0", "r1")
	l.expect(3, "undrain r0", "stays cordoned", "ferry cancel slow")
	l.expect(0, "cap r0 --bandwidth 0", "uncapped")
	l.expect(2, "extend r0 --by -5m", "--by must be")
	l.expect(0, "extend r0 --by 2h", "extended until", "job slow")
	before := l.awaitJob("slow", func(listedJob) bool { return !strings.Contains(l.ferry("vm", "list"), "moving") })
	if time.Until(before.Due) < 2*time.Hour {
		t.Errorf("the extended job is due at %v", before.Due)
	}
	l.expect(0, "vm policy web --max-slowdown 0.8") // which a VM with an open move refuses

	leader, _ := l.scrapeLeader()
	l.signal(leader, syscall.SIGSTOP)
	after := l.awaitJob("slow", func(listedJob) bool { return true }) // only another leader can answer
	if !after.Paused || after.Progress.Moved == 10 || !after.Due.Equal(before.Due) {
		t.Fatalf("the job was %+v, and under the next leader is %+v", before, after)
	}

	l.expect(0, "resume r0", "resumed")
	l.awaitJob("slow", func(j listedJob) bool { return j.Outcome != "" }) // with nobody attached
	l.expect(0, "attach slow", "r0 is safe to power off", "10 VMs moved", "r1 is safe to power off")
	l.expect(0, "explain slow", "paused by operator0", "uncapped by operator0", "resumed by operator0")
	l.expect(0, "explain web-0", "committed: web-0, from r0h0 to r2", "round 1", "was identical")
	l.expect(0, "drain r0 r1 --id slow", "10 VMs moved") // asking again is harmless
	l.expect(2, "drain r2 --id slow", "already exists with a different order")

	l.expect(0, "undrain r0 --return", "8 VMs moved")
	l.expect(0, "undrain r1 --return", "2 VMs moved")
	if now := l.placement(); !maps.Equal(now, home) {
		t.Errorf("the VMs were at %v, and have returned to %v", home, now)
	}
	l.expect(1, "drain r0 r1 --id slow", "no longer empty")
}

func TestACancelledDrainCanBeFinishedAndUndone(t *testing.T) {
	l := newLab(t, threeRacks).up()
	home := l.placement()
	l.startPaused("r0", "r1")
	l.ferry("resume")
	l.awaitJob("slow", func(j listedJob) bool { return j.Progress.Moved > 0 })
	l.expect(0, "cancel", "partial", "cancelled by operator0", "r1 stays cordoned")
	l.expect(1, "attach slow", "r0 stays cordoned")
	l.expect(3, "host check r0 --wait 0", "NOT safe", "runs on r0h")

	l.expect(0, "drain r0", "r0 is safe to power off")
	l.expect(0, "undrain r0 --return --dry-run", "8 VMs", "nothing was changed")
	l.expect(0, "host list r0", "cordoned")
	l.expect(0, "undrain r0 --return", "8 VMs moved")
	l.expect(0, "undrain r1 --return", "back in service: r1")
	if now := l.placement(); !maps.Equal(now, home) {
		t.Errorf("the VMs were at %v, and have returned to %v", home, now)
	}
}

func TestAnEndpointThatLagsBlocksThePowerOff(t *testing.T) {
	l := newLab(t, threeRacksInUse).up()
	l.ferry("cordon", "r2")
	l.signal("r2h1", syscall.SIGSTOP)
	l.expect(4, "drain r0", "drained", "NOT safe", "r2h1 has not confirmed", "start the agent of r2h1")
	l.ferry("host", "down", "r2h1")
	l.expect(0, "host check r0", "is safe")
	l.ferry("host", "up", "r2h1")
	l.expect(3, "host check r0 --wait 0", "r2h1")
	l.signal("r2h1", syscall.SIGCONT)
	l.expect(0, "host check r0 --wait 1m", "is safe")
}

func TestEveryMistakeNamesItsCure(t *testing.T) {
	l := newLab(t, threeRacks).up()
	home := l.placement()
	l.expect(2, "drain", "--help")
	l.expect(2, "drian r0", "drain")
	l.expect(2, "vm lst", "did you mean list?")
	l.expect(2, "drain r0 r9", "did you mean r0 or r1 or r2?")
	l.expect(2, "move wbe-3", "did you mean web-3?")
	l.expect(2, "move web-3 --to r1-h0", "did you mean r1h0?")
	l.expect(2, "vm delete ap", "did you mean app?")
	l.expect(2, "vm policy web --max-slowdown 50", "from 0 to 1")
	l.expect(2, "vm create web-0", "already a different VM")
	l.expect(3, "vm create big --memory 2GiB", "the most that is free")
	l.expect(3, "drain r0 --deadline 100ms", "nothing was changed", "try: raise --deadline")
	l.expect(0, "explain web-0", "refused as a whole")
	l.expect(0, "recover web-0", "not in doubt")

	l.expect(0, "vm policy web --spread", "true")
	l.expect(3, "drain r0 --dry-run", "may not share a host", "turn off spread")
	l.expect(0, "vm policy web --spread=false", "2s")
	l.expect(0, "drain r0 --dry-run", "planned", "r0's uplink")
	l.expect(0, "__complete move we", "web\n", "web-7\n")

	l.expect(0, "vm create cache --count 2 --memory 16MiB --at r2", "r2h0", "r2h1")
	l.expect(0, "vm create cache --count 2 --memory 16MiB --at r2", "cache-1")
	l.expect(0, "vm delete cache", "cache-0 and cache-1")
	if now := l.placement(); !maps.Equal(now, home) || strings.Contains(l.ferry("host", "list"), "cordoned") {
		t.Errorf("mistakes have changed the fleet: %v", now)
	}
}

func TestThePageCanBeReadThroughLoopback(t *testing.T) {
	l := newLab(t, threeRacks).up()
	page := l.command("page")
	out, err := page.StdoutPipe()
	if err != nil || page.Start() != nil {
		t.Fatal("cannot start the proxy:", err)
	}
	defer page.Wait()
	defer page.Process.Signal(os.Interrupt)
	var url string
	fmt.Fscanln(out, &url)

	const drain = `ferry.v1.FerryService/SubmitJob?connect=v1&encoding=json&message={"order":{"drain":"r0"}}`
	for _, test := range []struct {
		method, url string
		status      int
		said        string
	}{
		{"GET", url, 200, "<title>Ferry</title>"},
		{"GET", url + "ferry.v1.FerryService/ListHosts?connect=v1&encoding=json&message={}", 200, "r2h1"},
		{"GET", url + drain, 405, ""},
		{"POST", url + drain, 405, "only reads"},
		{"GET", strings.Join(strings.Split(url, "/")[:3], "/"), 404, ""}, // without the secret
	} {
		request, _ := http.NewRequest(test.method, test.url, nil)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode != test.status || !bytes.Contains(body, []byte(test.said)) {
			t.Errorf("%s %s: %s\n%.200s", test.method, test.url, response.Status, body)
		}
	}
}
