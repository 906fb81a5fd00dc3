package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/test/audit/record"
	"github.com/tallowmere/ferry/test/cmdline"
)

// A shift is one lab in which operators work while nodes fail. Unlike an episode it need not come
// to rest between orders: everything goes into a record, which is judged at the end.
type shift struct {
	*site
	t    *testing.T
	plan story

	agents, stores, controllers, reflectors []*node
	hosts                                   []*node // the agents that take VMs

	client *client
	image  linux.Image
	vms    []*tenantVM
	vni    uint32

	weather
	onPhase atomic.Pointer[func(record.Phase)]
	serial  atomic.Int32

	timeline, commands *os.File

	mu       sync.Mutex
	random   *rand.Rand
	record   record.Record
	findings []record.Finding
	heirs    []heir
	counts   map[string]int
}

// A tenantVM is a VM of a shift. It keeps its name and addresses, however often it is deleted and created.
type tenantVM struct {
	*vm
	flags      []string // that create it
	memory     int64
	maxSilence record.Time
	keep       bool       // no operator stops or deletes it at random
	operator   sync.Mutex // held by whoever may stop or boot it
	domain     *domain    // if libvirt owns it
}

const (
	shop       = "shop" // the tenant of every VM
	clientHost = "r3h0" // rack r3 takes no VMs, and this host suffers no faults
)

func now() record.Time { return record.At(time.Now()) }

func sleep(seconds float64) { time.Sleep(time.Duration(seconds * float64(time.Second))) }

func (s *shift) between(low, high float64) float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return low + (high-low)*s.random.Float64()
}

func (s *shift) chance(p float64) bool { return s.between(0, 1) < p }

func pick[T any](s *shift, from ...T) T { return from[int(s.between(0, float64(len(from))))] }

func (s *shift) newID(prefix string) string { return fmt.Sprint(prefix, "-", s.serial.Add(1)) }

// write changes the record.
func (s *shift) write(change func(*record.Record)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.record)
}

func (s *shift) count(what string) { s.write(func(*record.Record) { s.counts[what]++ }) }

func (s *shift) note(format string, args ...any) {
	fmt.Fprintln(s.timeline, now(), fmt.Sprintf(format, args...))
}

// broken reports a promise that did not hold. Any goroutine may call it.
func (s *shift) broken(promise, format string, args ...any) {
	s.write(func(*record.Record) {
		s.findings = append(s.findings, record.Finding{Promise: promise, At: now(), Text: fmt.Sprintf(format, args...)})
	})
}

// require checks one promise in a story, and counts that it was checked.
func (s *shift) require(promise string, held bool, format string, args ...any) bool {
	if s.count("checks of " + promise); !held {
		s.broken(promise, format, args...)
	}
	return held
}

// eventually reports whether a condition came to hold within so many seconds.
func eventually(seconds record.Time, holds func() bool) bool {
	for until := now() + seconds; !holds(); sleep(0.1) {
		if now() > until {
			return false
		}
	}
	return true
}

// patience is hangTimeout in seconds.
const patience = record.Time(hangTimeout / time.Second)

// repeat runs f until the test ends.
func (s *shift) repeat(every time.Duration, f func()) {
	go func() {
		for ; s.t.Context().Err() == nil; time.Sleep(every) {
			f()
		}
	}()
}

// run gives a command, and records it.
func (s *shift) run(args ...string) *record.Command {
	c := &record.Command{Span: record.Span{From: now(), To: record.Never}, Args: args, Exit: -1}
	s.write(func(r *record.Record) { c.ID, r.Commands = len(r.Commands), append(r.Commands, c) })
	changes := !slices.Contains([]string{"status", "history", "events", "vm list", "host list"}, c.Verb())
	if changes {
		s.note("#%d ferry %.200s", c.ID, strings.Join(args, " "))
	}

	ctx, cancel := context.WithTimeout(context.Background(), guestTimeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, filepath.Join(home, "ferry"), append(slices.Clone(args), "--json")...)
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(unix.SIGQUIT) }, hangTimeout // output that is not read by then is lost
	var stderr, compact bytes.Buffer
	cmd.Stderr = &stderr
	out, _ := cmd.Output()
	if json.Compact(&compact, out) == nil {
		out = compact.Bytes()
	}
	said := stderr.String()
	if strings.HasPrefix(said, "cluster:") {
		_, said, _ = strings.Cut(said, "\n")
	}
	s.write(func(*record.Record) {
		c.To, c.Exit, c.Out, c.Stderr = now(), cmd.ProcessState.ExitCode(), string(out), said
	})

	if ctx.Err() != nil || strings.Contains(said, "goroutine ") {
		s.broken("P49", "%v hung or panicked: %.2000s", c, said)
	}
	if c.Verb() != "events" {
		s.commands.Write(append(get(json.Marshal(c)), '\n'))
	}
	if changes || c.Exit != 0 {
		s.note("#%d exits %d: %s %.600s %.400q", c.ID, c.Exit, c.Job().Outcome, fmt.Sprint(c.Job().Moves), said)
	}
	return c
}

// insist gives a command until it succeeds, and ends the story if it never does.
func (s *shift) insist(args ...string) (c *record.Command) {
	s.t.Helper()
	if !eventually(patience, func() bool { c = s.run(args...); return c.Exit == 0 }) {
		s.t.Fatalf("%v has failed for %v: %.1500s %s", c, hangTimeout, c.Out, c.Stderr)
	}
	return c
}

// expect gives a command that a promise requires to exit with one of some codes.
func (s *shift) expect(promise string, exits []int, args ...string) *record.Command {
	c := s.run(args...)
	s.require(promise, slices.Contains(exits, c.Exit), "%v should exit with one of %v: %.600s %s", c, exits, c.Out, c.Stderr)
	return c
}

var succeeds, refused, fails = []int{0}, []int{2, 3}, []int{1, 2, 3}

func (s *shift) listed(name string) record.ListedVM {
	for _, row := range record.Decode[[]record.ListedVM](s.run("vm", "list", name)) {
		return row
	}
	return record.ListedVM{}
}

// hostOf waits until a VM is listed as running, and returns its host.
func (s *shift) hostOf(v *tenantVM) *node {
	s.t.Helper()
	var row record.ListedVM
	if !eventually(patience, func() bool { row = s.listed(v.name); return row.State == "running" }) {
		s.t.Fatalf("%s should be running, and is listed as %+v", v.name, row)
	}
	return s.nodes[row.Host]
}

// elsewhere picks a host that is none of these.
func (s *shift) elsewhere(not ...*node) *node {
	return pick(s, slices.DeleteFunc(slices.Clone(s.hosts), func(n *node) bool { return slices.Contains(not, n) })...)
}

func (s *shift) claim(kind record.ClaimKind, subject, value string, by *record.Command) {
	s.write(func(r *record.Record) {
		r.Claims = append(r.Claims, &record.Claim{Span: record.Span{From: by.To, To: record.Never}, Kind: kind, Subject: subject, Value: value, By: by})
	})
}

// retract ends some claims, before a command that may undo them is given.
func (s *shift) retract(subject string, kinds ...record.ClaimKind) {
	s.write(func(r *record.Record) {
		for _, k := range r.Claims {
			if k.Subject == subject && k.To == record.Never && slices.Contains(kinds, k.Kind) {
				k.To = now()
			}
		}
	})
}

// beginShift restarts the agents so that they report to the audit, and starts the VMs and their client.
func beginShift(t *testing.T, plan story) *shift {
	s := &shift{site: survey(), t: t, plan: plan, random: rand.New(rand.NewPCG(*seed, 0)), counts: map[string]int{}}
	s.timeline, s.commands = get(os.Create(filepath.Join(home, "timeline.txt"))), get(os.Create(filepath.Join(home, "commands.jsonl")))
	s.stores, s.controllers, s.reflectors = s.all("store"), s.all("controller"), s.all("reflector")
	s.hosts = slices.Concat(s.all("r0"), s.all("r1"), s.all("r2"))
	s.agents = slices.Concat(s.hosts, s.all("r3"))
	s.record.MinorFaults, s.record.Jobs = plan.faults == minorFaults, map[string]record.Job{}

	s.insist("vm", "delete", "first-0")
	if plan.guests > 0 {
		s.image = buildGuest() // before any host is isolated from later mounts
	}
	observer := s.listenToAgents()
	for _, n := range s.nodes {
		n.older = plan.older
	}
	for _, n := range s.agents {
		n.kill()
		n.args = append(n.args, "--observer", observer, "--witness", filepath.Join(witnesses, n.name))
		if !plan.unheld {
			n.args = append(n.args, "--hold", strings.Join(phases, ","))
		}
		if !slices.Contains(s.hosts, n) {
			*n.flag("memory") = "0KiB"
		}
		n.start()
		if plan.localDisk && plan.guests > 0 {
			n.mountDrive()
		}
		s.record.Endpoints = append(s.record.Endpoints, n.name)
	}
	s.insist("audit")
	s.insist(createNetwork...)
	s.client = newClient(t, shop, clientHost)
	for i := range plan.standIns + plan.guests {
		s.addVM(i)
	}
	if plan.domain {
		s.addDomain()
	}
	s.startRecording()
	for _, v := range s.vms {
		if !s.answers(v) {
			t.Fatalf("%s does not answer before any fault", v.name)
		}
	}
	for _, n := range s.nodes {
		n.backUp()
	}
	s.write(func(r *record.Record) { r.From = now() + 0.5 })
	sleep(0.5)
	return s
}

var createNetwork = []string{"network", "create", shop, "--subnet", "10.1.0.0/16", "--subnet6", "fd00:1::/64"}

// addVM makes the stand-ins first. If there are enough, two of them must be kept apart.
func (s *shift) addVM(i int) {
	v := &tenantVM{memory: 8 << 20, maxSilence: 0.2, keep: i%2 == 0}
	v.vm = &vm{model: model{tenant: shop}, name: fmt.Sprint("s", i), client: s.client}
	v.ip, v.mac = netip.AddrFrom4([4]byte{10, 1, 100, byte(i + 1)}), fmt.Sprintf("02:a0:00:00:00:%02x", i+1)
	group := ""
	v.flags = []string{"--dirty-rate", pick(s, "1MB/s", "4MB/s", "10MB/s"), "--pattern", pick(s, "uniform", "zipf", "sequential")}
	if i >= s.plan.standIns {
		v.name, v.format, v.memory, v.maxSilence, v.keep = fmt.Sprint("g", i), []string{"qcow2", "raw"}[(i-s.plan.standIns)%2], 128<<20, 1.5, true
		if s.plan.localDisk {
			v.localTo = s.hosts[i%len(s.hosts)]
		}
		v.flags = v.newGuest(s.image)
	} else if s.plan.standIns > 4 && (i == 0 || i == 2) {
		group = "pair"
		v.flags = append(v.flags, "--group", group, "--spread")
	}
	v.flags = cmdline.With(v.flags, "--tenant", shop, "--mac", v.mac, "--ip", v.ip.String(),
		"--memory", fmt.Sprint(v.memory>>20, "MiB"), "--max-silence", fmt.Sprintf("%.3fs", v.maxSilence))
	created := s.insist(slices.Concat([]string{"vm", "create", v.name, "--at", s.hosts[i%len(s.hosts)].name}, v.flags)...)
	s.vni = record.Decode[[]record.ListedVM](created)[0].VNI

	// The client must not give up on the address of a VM that is stopped for a while.
	links := get(netlink.NewHandleAt(s.client.space))
	defer links.Close()
	neighbour := netlink.Neigh{LinkIndex: get(links.LinkByName("eth0")).Attrs().Index, State: netlink.NUD_PERMANENT, IP: v.ip.AsSlice(), HardwareAddr: get(net.ParseMAC(v.mac))}
	must(links.NeighSet(&neighbour))
	if s.client.follow(v.name, v.ip); v.isGuest() {
		s.client.caller.follow(v.name, record.Decode[[]struct{ IP6 netip.Addr }](created)[0].IP6, v.virtualIP())
	}
	s.write(func(r *record.Record) {
		s.vms = append(s.vms, v)
		r.VMs = append(r.VMs, record.VM{Name: v.name, Group: group, Guest: v.isGuest(), MaxSilence: v.maxSilence + mostAddedSilence})
	})
}

func (s *shift) vmNamed(name string) *tenantVM {
	if i := slices.IndexFunc(s.vms, func(v *tenantVM) bool { return v.name == name }); i >= 0 {
		return s.vms[i]
	}
	return nil
}

// answers waits for a VM to answer a new request. It keeps the evidence if a guest does not.
func (s *shift) answers(v *tenantVM) bool {
	since := time.Now()
	answered := eventually(patience, func() bool { return v.answers(since) == nil })
	if !answered && v.isGuest() {
		keepEvidence(s.t, v.name)
	}
	return answered
}

func (s *shift) create(v *tenantVM, flags ...string) *record.Command {
	s.retract(v.name, record.Stopped, record.Deleted, record.Policy)
	c := s.run(slices.Concat([]string{"vm", "create", v.name}, v.flags, flags)...)
	if c.Exit == 0 {
		s.claim(record.Exists, v.name, "", c)
	}
	return c
}
