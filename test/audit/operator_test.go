package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// hangTimeout is how long anything may take. It only turns a hang into a failure.
const hangTimeout = time.Minute

// Every VM has maxSilence, except just before its policy is tightened. A pause under
// laxSilence would outlast hangTimeout.
const maxSilence, laxSilence = "500ms", "10m"

// ferry runs a command, and decodes into result whatever it prints.
func ferry(result any, args ...string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*guestTimeout)
	defer cancel()
	var stderr strings.Builder
	cmd := exec.CommandContext(ctx, filepath.Join(home, "ferry"), append(args, "--json")...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if result != nil && len(out) > 0 {
		must(json.Unmarshal(out, result))
	}
	if err != nil {
		return fmt.Errorf("ferry %s: %w\n%s", strings.Join(args, " "), err, &stderr)
	}
	return nil
}

// await ends the audit unless check passes before long.
func (a *audit) await(check func() error) {
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Since(began) > a.patience {
			for _, v := range a.everyVM {
				if v.isGuest() && v.deleted.IsZero() && v.answers(time.Now().Add(-a.patience/2)) != nil {
					keepEvidence(a.t, v.name)
				}
			}
			a.t.Fatalf("%v after the last fault ended: %v", a.patience, err)
		}
	}
}

// create boots a VM with a MAC that no other has had, and an address that no other of its tenant has had.
func (a *audit) create(host string, m model) {
	n, peers := len(a.everyVM)+1, 1
	for _, other := range a.everyVM {
		if other.tenant == m.tenant {
			peers++
		}
	}
	v := &vm{model: m, name: fmt.Sprint("vm", n), mac: fmt.Sprintf("02:a0:00:00:%02x:%02x", n>>8, n&0xff), client: a.clients[m.tenant], created: time.Now()}
	v.ip = netip.AddrFrom4([4]byte{100, 64, byte(100 + peers>>8), byte(peers)})
	flags := []string{"--dirty-rate", m.dirtyRate, "--max-silence", maxSilence}
	if v.isGuest() {
		v.ip, flags = netip.AddrFrom4([4]byte{10, 1, byte(100 + peers>>8), byte(peers)}), v.newGuest(a.image)
	}
	flags = append(flags, "--at", host, "--tenant", m.tenant, "--mac", v.mac, "--ip", v.ip.String(), "--memory", fmt.Sprint(a.memory>>20, "MiB"))
	a.watch.look(func() { a.watch.vms[v.name] = v })
	a.await(func() error {
		ferry(nil, "undrain", host[:len("r0")])
		return ferry(nil, append([]string{"vm", "create", v.name}, flags...)...)
	})
	v.client.follow(v.name, v.ip)
	if v.isGuest() {
		var list []struct{ IP6 netip.Addr }
		a.await(func() error { return ferry(&list, "vm", "list", v.name) })
		v.client.caller.follow(v.name, list[0].IP6, v.virtualIP())
	}
	a.everyVM = append(a.everyVM, v)
}

// replace forgets a VM that is gone, and creates another like it.
func (a *audit) replace(v *vm) {
	if v.client.follow(v.name, netip.Addr{}); v.isGuest() {
		v.client.caller.forget(v.name)
	}
	a.watch.look(func() {
		a.watch.vms[v.name].deleted = time.Now()
		delete(a.watch.vms, v.name)
	})
	a.create(v.owner.host.name, v.model)
}

func (a *audit) setMaxSilence(name, limit string) {
	a.await(func() error { return ferry(nil, "vm", "policy", name, "--max-silence", limit) })
}

// recover asks for an in-doubt VM, and vouches for nothing. So it is always safe.
func (a *audit) recover(name string, flags ...string) error {
	a.watch.look(func() {
		v := a.watch.vms[name]
		if v.recovering(); v.isGuest() {
			flags = append(flags, "--boot")
		}
	})
	return ferry(nil, append([]string{"recover", name}, flags...)...)
}

// An answer is what a move or a drain says when it has ended.
type answer struct {
	Order   struct{ Drain string }
	Outcome string
	Moves   []struct {
		VM, From, To, State, Reason string
		Attempts                    []struct {
			Pauses int
			Ahead  struct {
				Sent int `json:",string"`
			}
		}
	}
	PowerOff struct{ Safe bool } `json:"power_off"`
}

// order gives one, and checks what of its answer must be true at once.
func (a *audit) order(args ...string) (said answer) {
	err := ferry(&said, args...)
	if said.Outcome == "" && !strings.Contains(fmt.Sprint(err), "some VMs may have moved") && (args[0] != "attach" || unlessAbsent(err) != nil) {
		a.t.Errorf("no outcome: %v", err)
	}
	a.t.Logf("  %s %s: %+v", clock(time.Now()), strings.Join(args, " "), said)
	a.watch.look(func() {
		a.watch.readTables()
		for _, m := range said.Moves {
			switch v := a.watch.vms[m.VM]; {
			case v == nil: // a rewound store has brought back its record
			case m.State == "committed" && !v.runsIn(m.To) && !v.struck:
				a.t.Errorf("wrong answer: %s is said to have moved to %s, and is on %s", m.VM, m.To, v.owner.host.name)
			case m.State == "lost" && !v.mayBeLost:
				a.t.Errorf("wrong answer: %s is said to be lost (%s), and is on %s", m.VM, m.Reason, v.owner.host.name)
			}
		}
		rack := said.Order.Drain
		if args[0] == "drain" {
			rack = args[1]
		}
		for _, v := range a.watch.vms {
			if rack != "" && said.Outcome == "drained" && v.runsIn(rack) {
				a.t.Errorf("wrong answer: %s is said to be drained, and %s runs there", rack, v.name)
			}
		}
		if said.PowerOff.Safe {
			a.checkSafe(rack)
		}
	})
	return said
}

// canSendTo reports whether a host has the client, or runs a VM of v's tenant.
func (a *audit) canSendTo(host string, v *vm) bool {
	for _, other := range a.watch.vms {
		if other.client == v.client && other.runsIn(host) {
			return true
		}
	}
	return host == "r2h0"
}

func (a *audit) noneForwardsTo(place string, v *vm) {
	for host, table := range a.watch.tables {
		if !a.canSendTo(host.name, v) {
			continue
		}
		via := table.routeTo(v).Host.String()
		if slices.ContainsFunc(a.all(place), func(n *node) bool { return *n.flag("addr") == via }) {
			a.t.Errorf("wrong answer: %s is said to be safe to power off, and %s still sends the packets of %s there", place, host.name, v.name)
		}
	}
}

type listed struct {
	Name, Host, State string
	Sequence          uint32
}

// checkList may be called at any time: the list may say that it does not know.
func (a *audit) checkList() {
	var list []listed
	ferry(&list, "vm", "list")
	a.watch.look(func() {
		for _, said := range list {
			if v := a.watch.vms[said.Name]; v != nil && said.State == "lost" && !v.mayBeLost {
				a.t.Errorf("wrong answer: %s is listed as lost, and is on %s", v.name, v.owner.host.name)
			}
		}
	})
}

// rest waits until each VM has one copy, which answers, and is where the list
// and every host's table say. It does what the runbook says of the others.
func (a *audit) rest() {
	since := time.Now()
	a.await(func() error {
		var list []listed
		if err := ferry(&list, "vm", "list"); err != nil {
			return err
		}
		var unrest error
		for _, name := range a.names() {
			said := listed{Name: name, State: "absent"}
			if i := slices.IndexFunc(list, func(l listed) bool { return l.Name == name }); i >= 0 {
				said = list[i]
			}
			unrest = errors.Join(unrest, a.tend(said, since))
		}
		return unrest
	})
}

func (a *audit) tend(said listed, since time.Time) (err error) {
	var v vm
	a.watch.look(func() {
		switch v = *a.watch.vms[said.Name]; {
		case said.State != "running" || len(v.copies) != 1 || !v.runsIn(said.Host):
			err = fmt.Errorf("%s is listed as %s on %s, and has %d copies", v.name, said.State, said.Host, len(v.copies))
		case v.answers(since) != nil:
			err = v.answers(since)
		default:
			err = a.watch.routed(&v, said.Sequence)
		}
	})
	switch gone := said.State == "lost" || said.State == "absent"; {
	case said.State == "in-doubt" && len(v.copies) == 1:
		if a.recover(v.name) != nil {
			a.recover(v.name, "--fenced") // /proc has shown that there is no other copy
		}
	case gone && len(v.copies) == 0:
		if !v.mayBeLost {
			a.t.Errorf("never lost: %s has no copy left", v.name)
		}
		if v.isGuest() && said.State == "lost" {
			a.boot(v.name)
		} else if said.State == "absent" || ferry(nil, "vm", "delete", v.name) == nil {
			a.replace(&v)
		}
	}
	return err
}

// ferryText runs a command, and returns all that it prints for a person.
func ferryText(args ...string) (string, error) {
	out, err := exec.Command(filepath.Join(home, "ferry"), args...).CombinedOutput()
	return string(out), err
}
