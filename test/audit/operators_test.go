package audit

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tallowmere/ferry/test/audit/record"
)

// mostAddedSilence is how much an operator may add to a VM's max_silence, in seconds.
const mostAddedSilence = 0.1

// startOperators sets them all to work until the round's faults end. None ever says what is not true.
func (s *shift) startOperators() *sync.WaitGroup {
	var working sync.WaitGroup
	work := func(mostRest float64, step func()) {
		working.Go(func() {
			for sleep(s.between(0, mostRest)); s.stormy.Load(); sleep(s.between(0, mostRest)) {
				step()
			}
		})
	}
	for range 2 {
		work(0.5, s.moveSomething)
		work(1.5, s.changeSomeVM)
	}
	work(3, func() { s.maintain(pick(s, "r0", "r0", "r0h0")) })
	work(5, func() { s.maintain(pick(s, "r1", "r1h0", "r1h1")) })
	work(4, s.cordonSomething)
	work(25, s.failOver)
	work(2, s.reviveSomething)
	work(0.8, func() { s.run("vm", "list") })
	work(1.2, func() { s.run("status") })
	work(1.5, func() { s.run("host", "list") })
	work(3, func() { s.run("host", "check", pick(s, "r0", "r1", "r2", pick(s, s.hosts...).name), "--wait", "0s") })
	return &working
}

func (s *shift) someDeadline() string {
	if s.plan.guests > 0 {
		return pick(s, "6s", "15s", "15s")
	}
	return pick(s, "2s", "5s", "10s", "10s", "15s", "30s")
}

// order gives an order under an id. Another operator may meddle with the job meanwhile.
func (s *shift) order(id string, args ...string) *record.Command {
	var meddling sync.WaitGroup
	defer meddling.Wait()
	if !slices.Contains(args, "--detach") && s.chance(0.25) {
		meddling.Go(func() {
			sleep(s.between(0, pick(s, 0.7, 2)))
			switch verb := pick(s, "cancel", "cancel", "pause", "cap", "attach"); verb {
			case "pause":
				s.run(verb, id)
				sleep(s.between(0, 2))
				s.run("resume", id)
			case "cap":
				s.run(verb, id, "--bandwidth", pick(s, "100Mbit", "400Mbit", "0"))
			default:
				s.run(verb, id)
			}
		})
	}
	return s.run(append(slices.Clone(args), "--id", id)...)
}

func (s *shift) moveSomething() {
	v, id := pick(s, s.vms...), s.newID("move")
	args := []string{"move", v.name}
	if other := pick(s, s.vms...); other != v && s.chance(0.25) {
		args = append(args, other.name)
	}
	if args = append(args, "--deadline", s.someDeadline()); s.chance(0.6) {
		args = append(args, "--to", pick(s, s.hosts...).name)
	}
	if !v.isGuest() && s.chance(0.15) {
		args = append(args, "--bandwidth", "200Mbit")
	}
	s.strikeAtCommand(v, 0.45)
	if c := s.order(id, args...); c.Exit == 1 && c.Job().Outcome == "" || s.chance(0.05) {
		s.run(c.Args...) // as a script that runs twice
	}
}

func (s *shift) changeSomeVM() {
	v := pick(s, s.vms...)
	if !v.operator.TryLock() {
		return
	}
	defer v.operator.Unlock()
	for s.change(v); s.chance(0.6) && s.stormy.Load(); sleep(s.between(0, 0.3)) {
		s.change(v)
	}
}

func (s *shift) change(v *tenantVM) {
	verb := pick(s, "stop", "stop", "start", "start", "delete", "create", "create", "policy", "reboot", "recover")
	if v.keep {
		verb = pick(s, "policy", "policy", "start", "recover")
	}
	if v.isGuest() && s.chance(0.05) {
		verb = "reboot"
	}
	s.strikeAtCommand(v, 0.15)
	acknowledge := func(kind record.ClaimKind, value string, c *record.Command) {
		if c.Exit == 0 {
			s.claim(kind, v.name, value, c)
		}
	}
	if verb != "stop" && verb != "policy" {
		s.retract(v.name, record.Stopped)
	}
	switch verb {
	case "stop":
		acknowledge(record.Stopped, "", s.run("vm", verb, v.name, pick(s, "--force", "--timeout=3s")))
	case "delete":
		s.retract(v.name, record.Exists, record.Policy)
		acknowledge(record.Deleted, "", s.run("vm", verb, v.name))
	case "policy":
		s.retract(v.name, record.Policy)
		limit := fmt.Sprintf("%.3fs", v.maxSilence+record.Time(s.between(0.001, mostAddedSilence-0.001)))
		acknowledge(record.Policy, limit, s.run("vm", verb, v.name, "--max-silence", limit))
	case "start":
		s.run(append([]string{"vm", verb, v.name}, pick(s, nil, nil, []string{"--at", pick(s, s.hosts...).name})...)...)
	case "reboot":
		s.run("vm", verb, v.name, pick(s, "--force", "--timeout=3s"))
	case "recover":
		s.run(verb, v.name, "--boot")
	case "create":
		s.create(v)
	}
}

// revive follows the runbook for a VM in any state, and never says --fenced.
func (s *shift) revive(v *tenantVM, state string) {
	if v.domain != nil {
		s.reviveDomain(v, state)
		return
	}
	switch state {
	case "":
		s.run(createNetwork...)
		s.create(v)
	case "in-doubt":
		if v.isGuest() {
			s.run("recover", v.name, "--boot")
		} else {
			s.run("recover", v.name)
		}
	case "lost", "stopped":
		s.retract(v.name, record.Stopped)
		s.run("vm", "start", v.name)
	}
}

func (s *shift) reviveSomething() {
	for _, row := range record.Decode[[]record.ListedVM](s.run("vm", "list")) {
		if v := s.vmNamed(row.Name); v != nil && (row.State != "stopped" || s.chance(0.2)) && v.operator.TryLock() {
			s.revive(v, row.State)
			v.operator.Unlock()
		}
	}
}

func (s *shift) cordonSomething() {
	host := pick(s, "r2h1", "r2h1", "r1h1", "r0h1")
	if s.chance(0.4) {
		if c := s.run("cordon", host, "--reason", s.newID("cordon")); c.Exit == 0 {
			s.claim(record.Cordoned, host, "", c)
		}
		sleep(s.between(0, 5))
	}
	s.retract(host, record.Cordoned)
	s.run("uncordon", host)
}

// outage cuts the power of a place, and declares it down while work is done.
func (s *shift) outage(place string, work func()) {
	var locks []*sync.Mutex
	for _, n := range s.all(place) {
		locks = append(locks, &n.busy)
	}
	unlock, ok := tryLockAll(locks)
	if !ok {
		return
	}
	defer unlock()
	var powerOn []func()
	for _, n := range s.all(place) {
		powerOn = append(powerOn, s.inflict(blow{kind: "crash", on: n}))
	}
	if s.run("host", "down", place).Exit == 0 {
		work()
	}
	declareUp := func() { eventually(10, func() bool { return s.run("host", "up", place).Exit == 0 }) }
	pick(s, together(declareUp, together(powerOn...)), together(together(powerOn...), declareUp))()
}

// failOver follows the runbook for a dead host. Its --fenced is true: the host is off, and only its VMs are named.
func (s *shift) failOver() {
	if n := pick(s, s.hosts...); s.plan.faults >= hostFaults {
		s.outage(n.name, func() {
			for _, row := range record.Decode[[]record.ListedVM](s.run("vm", "list", "--at", n.name)) {
				if v := s.vmNamed(row.Name); v != nil && row.State != "stopped" && len(s.hostsWithCopies(v.name)) == 0 && v.operator.TryLock() {
					s.retract(v.name, record.Stopped)
					s.run("vm", "start", v.name, "--fenced")
					v.operator.Unlock()
				}
			}
		})
	}
}

// maintain takes a place through a whole maintenance, and may cut its power on Ferry's word.
func (s *shift) maintain(place string) {
	deadline := s.someDeadline()
	drain := slices.Concat([]string{"drain", place, "--deadline", deadline}, pick(s, nil, []string{"--partial"}))
	if s.chance(0.2) {
		drain = append(drain, "--exclude", pick(s, s.hosts[2:]...).name)
	}
	if s.chance(0.2) {
		s.order(s.newID("dry"), append(drain, "--dry-run")...)
	}
	id, preparation := s.newID("drain"), s.newID("prepare")
	var drained *record.Command
	switch pick(s, "now", "now", "prepared", "scheduled") {
	case "prepared":
		s.order(preparation, append(drain, "--prepare", "--keep", "10m")...)
		sleep(s.between(0, 4))
		fallthrough
	case "now":
		drained = s.order(id, drain...)
	case "scheduled":
		lead := s.between(3, 7) + float64(3*s.plan.guests)
		if s.order(id, append(drain, "--at", fmt.Sprintf("%.1fs", lead), "--detach")...).Exit == 0 && s.chance(0.75) {
			drained = s.attachSchedule(id)
		}
	}
	if drained != nil {
		s.workOn(place, drained)
	}
	s.retract(place, record.Drained, record.Safe, record.Held)
	back := []string{"undrain", place, "--return", "--deadline", deadline, "--partial"}
	switch pick(s, "none", "now", "now", "prepared", "scheduled") {
	case "prepared":
		s.order(s.newID("prepare"), append(back, "--prepare")...)
		fallthrough
	case "now":
		s.order(s.newID("return"), back...)
	case "scheduled":
		s.order(s.newID("return"), append(back, "--at", "4s")...)
	}
	for began := now(); !s.reopen(place) && (s.stormy.Load() || now() < began+patience); sleep(1) {
	}
}

func (s *shift) attachSchedule(id string) *record.Command {
	sleep(s.between(0, 3))
	return s.run("attach", id)
}

// workOn believes what a drain has said of a place.
func (s *shift) workOn(place string, drain *record.Command) {
	job := drain.Job()
	if job.Outcome == "drained" || job.Outcome == "partial" {
		s.claim(record.Held, place, "", drain)
	}
	if job.Outcome == "drained" {
		s.claim(record.Drained, place, "", drain)
	}
	if job.PowerOff.Safe {
		s.believeSafe(place, drain)
	}
	if check := s.run("host", "check", place, "--wait", "3s"); check.Exit == 0 && job.Outcome == "drained" {
		if s.believeSafe(place, check); s.chance(0.4) {
			s.count("power cuts on the word safe")
			s.outage(place, func() { sleep(s.between(0, 2)) })
		}
	}
	sleep(s.between(0, 2))
}

// believeSafe also requires that the client's host no longer sends a running VM's packets to the place.
func (s *shift) believeSafe(place string, said *record.Command) {
	s.claim(record.Safe, place, "", said)
	for vm, route := range s.routesAt(s.nodes[clientHost]) {
		stale := strings.HasPrefix(route.Host, place) && s.client.heardSince(vm, said.From.Std()) && s.listed(vm).State == "running"
		s.require("P41", !stale, "%v calls %s safe, and the client's host still has %+v", said, place, route)
	}
}

// reopen reports whether a place has no maintenance. If it has, reopen tries to end that.
func (s *shift) reopen(place string) bool {
	status := s.run("status")
	left := slices.DeleteFunc(record.Decode[[]record.Maintenance](status), func(m record.Maintenance) bool { return m.Place != place })
	for _, m := range left {
		if m.Stage != "safe" && m.Stage != "partial" {
			s.run("cancel", m.Job)
		}
	}
	if len(left) > 0 {
		s.run("undrain", place)
	}
	return status.Exit == 0 && len(left) == 0
}
