package audit

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"strings"
	"time"
)

// The default spans three of the scans that defer pages, which the drain then sends as
// patches. Few copies are refreshed that soon, so a longer audit should wait longer.
var writeFor = flag.Duration("write-for", 2500*time.Millisecond, "how long the VMs write while their prepared copies wait")

// A preparation is one `ferry drain --prepare` that has answered.
type preparation struct {
	*audit
	id     string
	began  time.Time
	copies map[*replica][]byte // the memory of each waiting copy, when it answered
}

// prepare prepares the rack of a move's source, and checks that every VM there has a
// second copy in another rack. The move's destination becomes the host of its VM's copy.
func (a *audit) prepare(first *move) *preparation {
	p := &preparation{audit: a, began: time.Now(), copies: map[*replica][]byte{}}
	// A host that has only just restarted may get the job refused. A later job takes over any copies.
	a.await(func() error {
		a.preparations++
		p.id = fmt.Sprint("prepare-", a.preparations)
		return ferry(nil, "drain", first.rack(), "--prepare", "--id", p.id, "--deadline", a.patience.String())
	})
	a.watch.look(func() {
		for _, v := range a.watch.vms {
			if !v.runsIn(first.rack()) {
				continue
			}
			waiting := v.copies[len(v.copies)-1]
			if strings.HasPrefix(waiting.host.name, first.rack()) {
				a.t.Errorf("wrong answer: %s is said to be prepared, and %s has no copy in another rack", first.rack(), v.name)
			}
			if p.copies[waiting] = waiting.memory(); v.name == first.VM {
				first.To = waiting.host.name
			}
		}
	})
	return p
}

// wait lets the VMs write, and then cancels the preparation or deletes a VM, if that is the order.
func (p *preparation) wait(kind string, first move) {
	time.Sleep(*writeFor)
	p.watch.look(func() {
		for r, before := range p.copies {
			if now := r.memory(); now != nil && !bytes.Equal(now, before) {
				p.watch.refreshed++
			}
		}
	})
	switch kind {
	case "cancel":
		p.cancel()
	case "delete":
		p.watch.look(func() { p.watch.vms[first.VM].struck, p.watch.vms[first.VM].mayBeLost = true, true })
		p.await(func() error { return unlessAbsent(ferry(nil, "vm", "delete", first.VM)) })
	}
	p.checkNothingPaused()
}

// end frees the copies that are still wanted. A drain, a cancellation and a deletion
// must each have freed theirs with no further command.
func (p *preparation) end(kind string, first move, drained bool) {
	if kind == "delete" {
		p.await(func() (err error) {
			p.watch.look(func() {
				if n := len(p.watch.vms[first.VM].copies); n > 0 {
					err = fmt.Errorf("left over: %s has been deleted, and has %d copies", first.VM, n)
				}
			})
			return err
		})
	}
	if kind != "cancel" && !drained {
		p.cancel()
	}
	if kind == "cancel" || kind == "delete" {
		p.checkNothingPaused()
	}
}

func (p *preparation) cancel() {
	p.await(func() error { return unlessAbsent(ferry(nil, "cancel", p.id)) })
}

func (p *preparation) checkNothingPaused() {
	if n := len(p.pauses.since(p.began)); n > 0 {
		p.t.Errorf("a preparation paused its VMs %d times, though nobody had ordered a move", n)
	}
}

// unlessAbsent passes over the error that a job or a VM does not exist. A store that
// was wiped or rewound has forgotten the job.
func unlessAbsent(err error) error {
	if err != nil && (strings.Contains(err.Error(), "no job has the id") || strings.Contains(err.Error(), "no VM or group is named")) {
		return nil
	}
	return err
}

// nothingLeftOver checks, at rest, that there is one keeper for each VM, and that no
// memory is set aside for anything but the VMs.
func (a *audit) nothingLeftOver() error {
	keepers := 0
	for _, p := range processes() {
		if p.args[0] == "ferry-keeper" {
			keepers++
		}
	}
	if vms := len(a.names()); keepers != vms {
		return fmt.Errorf("left over: there are %d keepers for %d VMs", keepers, vms)
	}
	var hosts []struct {
		Name string
		VMs  int
		Used int `json:"memory_used,string"`
	}
	if err := ferry(&hosts, "host", "list"); err != nil {
		return err
	}
	for _, h := range hosts {
		if slices.Contains(places, h.Name) && h.Used != h.VMs*int(a.memory) {
			return fmt.Errorf("left over: %s has %d VMs, and %d bytes in use", h.Name, h.VMs, h.Used)
		}
	}
	var jobs []struct {
		Order       struct{ ID string }
		Preparation struct{ Holding bool }
	}
	if err := ferry(&jobs, "history"); err != nil {
		return err
	}
	for _, j := range jobs {
		if j.Preparation.Holding {
			return fmt.Errorf("left over: job %s still holds copies, or room for them", j.Order.ID)
		}
	}
	return nil
}
