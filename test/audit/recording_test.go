package audit

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/forwarder"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/test/audit/guest/wire"
	"github.com/tallowmere/ferry/test/audit/record"
)

// witnesses is where the hypervisors write down when their VMs ran. It outlasts a host's power cut.
const witnesses = "/run/ferry-lab/witness"

func (s *shift) startRecording() {
	for _, n := range s.agents {
		s.repeat(40*time.Millisecond, func() { s.routesAt(n) })
	}
	last := now()
	s.repeat(10*time.Millisecond, func() {
		if stall := (record.Span{From: last, To: now()}); stall.To-stall.From > 0.08 {
			s.write(func(r *record.Record) { r.Stalls = append(r.Stalls, stall) })
		}
		last = now()
	})
	var after []string
	s.repeat(500*time.Millisecond, func() { after = s.followEvents(after) })
	for _, v := range s.vms {
		if v.isGuest() {
			s.repeat(300*time.Millisecond, func() { s.echoTCP(v) })
			s.takePulse(v)
		}
	}
}

// listenToAgents returns the socket at which agents report each phase of each move.
func (s *shift) listenToAgents() string {
	socket := filepath.Join(home, "observer")
	listener := get(net.Listen("unix", socket))
	go func() {
		for {
			go s.observe(get(listener.Accept()))
		}
	}()
	return socket
}

// observe holds a move at each phase for as long as it takes to strike, and to compare memories.
func (s *shift) observe(agent net.Conn) {
	defer agent.Close()
	for events := json.NewDecoder(agent); ; {
		var e struct {
			At             time.Time
			VM, Phase      string
			Move           struct{ ID, From, To string }
			Mismatch, Held bool
		}
		if events.Decode(&e) != nil {
			return
		}
		p := record.Phase{At: record.At(e.At), VM: e.VM, Name: e.Phase, Move: e.Move.ID, From: e.Move.From, To: e.Move.To}
		s.write(func(r *record.Record) { r.Phases = append(r.Phases, p) })
		// A write to a busy disk must not hold up this agent's moves.
		go fmt.Fprintf(s.timeline, "%v %s is %s, in move %s from %s to %s\n", now(), p.VM, p.Name, p.Move, p.From, p.To)
		v := s.vmNamed(p.VM)
		if v != nil && v.domain != nil && p.Name == "copying" {
			v.domain.noteQEMUs(v.name)
		}
		if e.Mismatch && v != nil {
			s.broken("P6", "Ferry has found that the memories of %s differ", p.VM)
		}
		if v != nil && p.Name == "committed" && !s.plan.unheld && (!v.isGuest() || s.chance(0.3)) {
			s.compareMemories(v, p)
		}
		if hook := s.onPhase.Load(); hook != nil {
			(*hook)(p)
		}
		if e.Held {
			agent.Write([]byte{1})
		}
	}
}

// atNext calls f once, when a VM next comes to a phase. The move waits for f.
func (s *shift) atNext(vm, phase string, f func(record.Phase)) (done <-chan struct{}) {
	called := make(chan struct{})
	hook := func(p record.Phase) {
		if p.VM == vm && p.Name == phase && s.onPhase.Swap(nil) != nil {
			defer close(called)
			s.holdUp(func() { f(p) })
		}
	}
	s.onPhase.Store(&hook)
	return called
}

// holdUp notes the time that f takes as the audit's own.
func (s *shift) holdUp(f func()) {
	began := now()
	f()
	s.write(func(r *record.Record) { r.Stalls = append(r.Stalls, record.Span{From: began, To: now()}) })
}

// copyOn returns the only copy of a VM on a host, or nil.
func copyOn(host *node, vm string, memory int64) (only *replica) {
	for _, p := range processes() {
		if p.net == host.net && p.runs() == vm {
			if only != nil {
				return nil
			}
			keeper := keeperOf(p.pid)
			only = &replica{pid: p.pid, keeper: keeper, host: host, size: memory, isDomain: p.domain() != ""}
		}
	}
	return only
}

func (s *shift) compareMemories(v *tenantVM, p record.Phase) {
	s.holdUp(func() {
		source, destination := copyOn(s.nodes[p.From], v.name, v.memory), copyOn(s.nodes[p.To], v.name, v.memory)
		if source == nil || destination == nil {
			return
		}
		if had, has := source.memory(), destination.memory(); had != nil && has != nil && !s.resumedByAnother(p) {
			if v.domain != nil {
				s.count("memories compared, of domains")
			}
			if s.count("memories compared"); !bytes.Equal(had, has) {
				s.broken("P6", "%s differs between %s and %s at the commit", v.name, p.From, p.To)
			}
		}
	})
}

// resumedByAnother reports whether the agent that the audit holds at a commit has been killed, and the next has resumed the VM.
func (s *shift) resumedByAnother(p record.Phase) bool {
	var killed bool
	s.write(func(r *record.Record) {
		killed = slices.ContainsFunc(r.Faults, func(f *record.Fault) bool {
			return (f.Kind == "kill" || f.Kind == "freeze-kill") && f.Nodes[0] == p.To && f.To > p.At
		})
	})
	return killed && slices.ContainsFunc(readRuns()[p.VM], func(r *record.Run) bool { return r.Host == p.To && r.From > p.At })
}

// A routeTable is one endpoint's kernel's table, and what it held when it was last read.
//
// Opening a table takes the kernel's one lock on network devices, for which a crowded machine can
// wait seconds. So a table is opened only after its host's own fault, and holds up no other host's.
type routeTable struct {
	mu       sync.Mutex
	open     *forwarder.Table
	seen     map[string]record.Route // by VM
	upgraded atomic.Bool             // its agent may replace it
}

// routesAt returns an endpoint's routes by VM, and records those that are new.
func (s *shift) routesAt(n *node) map[string]record.Route {
	t := &n.routes
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open == nil {
		inside(n.space, func() { t.open, _ = forwarder.OpenTable() }) // a host that is booting has none
		if t.seen = map[string]record.Route{}; t.open == nil {
			return nil
		}
	}
	if t.upgraded.Load() {
		t.open = inUse(n, t.open)
	}
	current := map[string]record.Route{}
	for _, v := range s.vms {
		found, ok, err := t.open.Lookup(location.Key{VNI: s.vni, MAC: fleet.MAC(get(net.ParseMAC(v.mac)))})
		if err != nil || !ok {
			continue
		}
		route, before := record.Route{At: now(), Endpoint: n.name, VM: v.name, Host: s.hostAt(found.Host), Sequence: found.Sequence}, t.seen[v.name]
		if current[v.name] = route; route.Host == before.Host && route.Sequence == before.Sequence {
			continue
		}
		if t.seen[v.name] = route; route.Sequence < before.Sequence {
			s.broken("P23", "%+v replaced %+v", route, before)
		}
		if s.write(func(r *record.Record) { r.Routes = append(r.Routes, route) }); n.name == clientHost {
			s.note("the client's route to %s leads to %s at %d", v.name, route.Host, route.Sequence)
		}
	}
	return current
}

// forget clears what a host loses with its power.
func (t *routeTable) forget(n *node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n.forget(); t.open != nil {
		t.open.Close()
		t.open = nil
	}
}

func (s *shift) hostAt(addr netip.Addr) string {
	if i := slices.IndexFunc(s.agents, func(n *node) bool { return n.addr() == addr }); i >= 0 {
		return s.agents[i].name
	}
	return addr.String()
}

// followEvents returns when the command has given up, with the flags that carry on from there.
func (s *shift) followEvents(after []string) []string {
	cmd := exec.CommandContext(s.t.Context(), filepath.Join(home, "ferry"), append([]string{"events", "--follow", "--json"}, after...)...)
	lines := bufio.NewScanner(get(cmd.StdoutPipe()))
	if cmd.Start() != nil {
		return after
	}
	defer cmd.Wait()
	for lines.Scan() {
		for _, e := range decodeEvents(lines.Text()) {
			s.write(func(r *record.Record) { r.Followed = append(r.Followed, e) })
			after = []string{"--after", e.ID}
		}
	}
	return after
}

func decodeEvents(lines string) (events []record.Event) {
	for line := range strings.Lines(lines) {
		var e record.Event
		if json.Unmarshal([]byte(line), &e) == nil && e.ID != "" {
			events = append(events, e)
		}
	}
	return events
}

// echoTCP keeps one connection to a guest for as long as that lasts, and checks every byte that comes back.
func (s *shift) echoTCP(v *tenantVM) {
	var conn net.Conn
	var err error
	inside(s.client.space, func() {
		conn, err = (&net.Dialer{Timeout: time.Second, KeepAlive: -1}).Dial("tcp4", netip.AddrPortFrom(v.ip, wire.EchoPort).String())
	})
	if err != nil {
		return
	}
	defer conn.Close()
	began := now()
	for n := 0; err == nil; sleep(0.1) {
		n++
		sent := bytes.Repeat(fmt.Append(nil, n, " "), 2000)
		back := make([]byte, len(sent))
		if _, err = conn.Write(sent); err == nil {
			_, err = io.ReadFull(conn, back)
		}
		if err == nil {
			s.require("P80", bytes.Equal(sent, back), "%s echoed other bytes than it was sent", v.name)
		}
	}
	s.write(func(r *record.Record) {
		r.Hangups = append(r.Hangups, record.Hangup{Span: record.Span{From: began, To: now()}, VM: v.name, Reason: err.Error()})
	})
}

// readRuns reads the witnesses' files: a name of 256 bytes, and then for each run its start, its end and a flag.
func readRuns() map[string][]*record.Run {
	const header, entry = 256, 24
	runs := map[string][]*record.Run{}
	for _, file := range get(filepath.Glob(witnesses + "/*/*.witness")) {
		data := get(os.ReadFile(file))
		if len(data) < header {
			continue
		}
		vm := strings.TrimRight(string(data[:header]), "\x00")
		for e := data[header:]; len(e) >= entry && binary.NativeEndian.Uint64(e) != 0; e = e[entry:] {
			from, to := record.Time(binary.NativeEndian.Uint64(e))/1e9, record.Time(binary.NativeEndian.Uint64(e[8:]))/1e9
			runs[vm] = append(runs[vm], &record.Run{Span: record.Span{From: from, To: max(from, to)}, Host: filepath.Base(filepath.Dir(file)), Copy: file, Paused: e[16] != 0})
		}
	}
	for _, list := range runs {
		slices.SortFunc(list, byBeginning)
	}
	return runs
}

// An heir is a keeper that has taken over the hypervisor of one that was killed.
type heir struct {
	vm, host string
	span     record.Span // from the kill until it was seen
}

// watchOrphan notes it if a hypervisor whose keeper is about to be killed gets another.
func (s *shift) watchOrphan(vm string, host *node) {
	orphan, killed := copyOn(host, vm, 0), now()
	if orphan == nil {
		return
	}
	go eventually(patience, func() bool {
		keeper := keeperOf(orphan.pid)
		taken := keeper != noProcess && keeper != orphan.keeper
		if taken {
			s.write(func(*record.Record) {
				s.heirs = append(s.heirs, heir{vm, host.name, record.Span{From: killed, To: now()}})
			})
		}
		return taken || !orphan.alive()
	})
}

// join makes one run of the two that an heir and the keeper before it have written down.
func (h heir) join(runs []*record.Run) []*record.Run {
	for i := 1; i < len(runs); i++ {
		last, next := runs[i-1], runs[i]
		if last.Host != h.host || next.Host != h.host || last.Copy == next.Copy || next.From < h.span.From || next.From > h.span.To+1 {
			continue
		}
		renamed := next.Copy
		for _, r := range runs[i:] {
			if r.Copy == renamed {
				r.Copy = last.Copy
			}
		}
		last.To, last.Paused = next.To, next.Paused
		return slices.Delete(runs, i, i+1)
	}
	return runs
}

func byBeginning(a, b *record.Run) int { return cmp.Compare(a.From, b.From) }

// noteJobs adds to the record what the history still has.
func (s *shift) noteJobs() (listed []record.Job) {
	listed = record.Decode[[]record.Job](s.run("history", "--limit", "0"))
	s.write(func(r *record.Record) {
		for _, job := range listed {
			r.Jobs[job.Order.ID] = job
		}
	})
	return listed
}

// end judges the shift. A finding that is only about time fails the test only if the story was asked for by name.
func (s *shift) end() {
	ended := now()
	sleep(1) // for the last replies
	s.noteJobs()
	events := decodeEvents(s.run("events").Out)
	histories := s.client.histories()
	s.checkDisks()
	s.checkLogs()

	s.mu.Lock()
	defer s.mu.Unlock()
	r := &s.record
	r.To, r.Events, r.Runs, r.Requests = ended, events, readRuns(), map[string][]record.Request{}
	for name, history := range histories {
		for _, q := range history {
			r.Requests[name] = append(r.Requests[name], record.Request{Sent: record.At(q.sent), Answered: record.At(q.answered)})
		}
	}
	for _, v := range s.vms {
		if v.domain != nil {
			r.Runs[v.name] = v.domain.runs()
		}
	}
	for _, h := range s.heirs {
		r.Runs[h.vm] = h.join(r.Runs[h.vm])
	}
	verdict := record.Judge(r)
	for _, v := range s.vms {
		var restarts []time.Time
		for _, at := range r.Restarts(v.name) {
			if !v.isGuest() { // a guest's counter is on its disk
				restarts = append(restarts, at.Std())
			}
		}
		if err := oneCounter(histories[v.name], restarts); err != nil {
			s.findings = append(s.findings, record.Finding{Promise: "P10", At: ended, Text: fmt.Sprintf("%s: %v", v.name, err)})
		}
		for _, run := range r.Runs[v.name] {
			fmt.Fprintf(s.timeline, "%v %s runs on %s until %v (paused: %v)\n", run.From, v.name, run.Host, run.To, run.Paused)
		}
	}
	for _, f := range append(s.findings, verdict.Findings...) {
		if fmt.Fprintln(s.timeline, f.At, f); f.Slow && *chosen == "" {
			s.t.Log(f)
		} else {
			s.t.Error(f)
		}
	}
	maps.Copy(verdict.Counts, s.counts)
	s.t.Logf("counts: %s", get(json.Marshal(verdict.Counts)))
}

// checkDisks cuts every guest's power, and looks on its disk for each write that it confirmed.
func (s *shift) checkDisks() {
	for _, v := range s.vms {
		if v.isGuest() && s.run("vm", "stop", "--force", v.name).Exit == 0 {
			if v.localTo != nil {
				v.localTo = s.nodes[s.listed(v.name).Host]
			}
			confirmed := slices.DeleteFunc(s.client.histories()[v.name], func(r request) bool { return r.values == nil })
			err := onDisk(confirmed, v.readDisk(s.t))
			s.require("P73", err == nil, "%s: %v", v.name, err)
			s.write(func(*record.Record) { s.counts["writes looked for on disks"] += len(confirmed) })
		}
	}
}

func (s *shift) checkLogs() {
	crash := regexp.MustCompile(`(?m)^(panic|fatal error|goroutine \d+ \[).*|.*(http: panic|runtime error).*`)
	for _, log := range get(filepath.Glob(filepath.Join(home, "lab", "logs", "*.log"))) {
		if found := crash.Find(get(os.ReadFile(log))); found != nil {
			s.broken("P18", "%s: %.300s", filepath.Base(log), found)
		}
	}
}
