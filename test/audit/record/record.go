// Package record holds what the audit's operators and clients sent and got back while nodes
// failed, and sets that against the promises of journal/promise-list.md.
//
// It shares no code with Ferry or with the lab's judge. It does no I/O, so a test can give it any story.
package record

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// A Time is in seconds since 1970. The difference of two is in seconds too.
type Time float64

// Never is when something ends that has not ended.
const Never Time = 1e18

// At converts a time. The zero time stays zero.
func At(t time.Time) Time {
	if t.IsZero() {
		return 0
	}
	return Time(t.UnixMicro()) / 1e6
}

// Std is the inverse of At.
func (t Time) Std() time.Time { return time.UnixMicro(int64(t * 1e6)) }

func (t Time) String() string {
	if t >= Never {
		return "never"
	}
	return t.Std().UTC().Format("15:04:05.000")
}

// A Span includes both its ends.
type Span struct{ From, To Time }

func (s Span) overlaps(from, to Time) bool { return s.From <= to && s.To >= from }

// A Record is all that the audit saw in one lab. Its lists are in the order of time.
type Record struct {
	Span      // in which every VM had been set up, and the clients were asking
	VMs       []VM
	Endpoints []string

	// MinorFaults says that only one controller, reflector or store member failed at a time,
	// which excuses nothing.
	MinorFaults bool

	Commands []*Command
	Claims   []*Claim
	Faults   []*Fault
	Phases   []Phase
	Routes   []Route
	Runs     map[string][]*Run    // by VM
	Requests map[string][]Request // by VM
	Stalls   []Span               // the audit's machine stood still, or the audit held a pause up
	Hangups  []Hangup

	Jobs     map[string]Job // all that `ferry history` has listed, by id
	Followed []Event        // what `ferry events --follow` printed
	Events   []Event        // what `ferry events` listed at the end
}

// A VM is one that the operators work on.
type VM struct {
	Name       string
	Group      string // if no two of the group may share a host or a pause
	Guest      bool   // not a stand-in
	MaxSilence Time   // the most that its policy ever allowed
}

// Effects say what the promises allow a fault to cost.
type Effects struct {
	Silences bool // the VMs that its nodes have, or pass packets on to
	Destroys bool // the copies on its nodes
	Forgets  bool // the store goes back to older records, or to none
}

// A Fault is one that the audit caused.
type Fault struct {
	Span
	Effects
	Kind  string
	Nodes []string
	VM    string // if it struck only this VM's keeper or hypervisor
}

func (f *Fault) String() string {
	return fmt.Sprintf("[%s %s %s from %v to %v]", f.Kind, strings.Join(f.Nodes, ","), f.VM, f.From, f.To)
}

// A Phase is what an agent said of a move.
type Phase struct {
	At                       Time
	VM, Name, Move, From, To string
}

// A Run is a time in which one copy of a VM ran, as its hypervisor wrote down.
type Run struct {
	Span
	Host, Copy string
	Paused     bool // it ended in a pause, and not in the copy's death

	// Judge works out how each run began.
	move           string
	boot, rollback bool
}

// A Request is one that a tenant's client sent. Answered is zero if it was lost.
type Request struct{ Sent, Answered Time }

// A Hangup is the end of a TCP connection to a guest.
type Hangup struct {
	Span
	VM, Reason string
}

// A Route is one that appeared in an endpoint's kernel.
type Route struct {
	At                 Time
	Endpoint, VM, Host string
	Sequence           uint32
}

// A Claim is something that Ferry has acknowledged. It must stay true until an operator asks otherwise.
type Claim struct {
	Span
	Kind           ClaimKind
	Subject, Value string
	By             *Command
}

// A ClaimKind says what is claimed of a claim's subject.
type ClaimKind string

// The subject of the first four is a VM, and that of the others a rack or a host.
const (
	Exists   ClaimKind = "exists"
	Deleted  ClaimKind = "deleted"
	Stopped  ClaimKind = "stopped"
	Policy   ClaimKind = "policy" // the value is its max_silence
	Cordoned ClaimKind = "cordoned"
	Held     ClaimKind = "held" // by a maintenance
	Drained  ClaimKind = "drained"
	Safe     ClaimKind = "safe"
)

// ranOn finds a run of a VM in a place between two times. The empty place is anywhere.
func (r *Record) ranOn(vm, place string, from, to Time) *Run {
	for _, run := range r.Runs[vm] {
		if strings.HasPrefix(run.Host, place) && run.overlaps(from, to) {
			return run
		}
	}
	return nil
}

// ranThroughout finds a run of a VM in a place that covers a whole span.
func (r *Record) ranThroughout(vm, place string, from, to Time) *Run {
	if run := r.ranOn(vm, place, from, to); run != nil && run.From < from && run.To > to {
		return run
	}
	return nil
}

// faultsOn lists the faults of a node between two times. The empty name is any node.
func (r *Record) faultsOn(node string, from, to Time) (found []*Fault) {
	for _, f := range r.Faults {
		if f.overlaps(from, to) && (node == "" || slices.Contains(f.Nodes, node)) {
			found = append(found, f)
		}
	}
	return found
}

// killed reports whether the audit destroyed a copy of a VM on a host between two times.
func (r *Record) killed(vm, host string, from, to Time) bool {
	return slices.ContainsFunc(r.faultsOn(host, from, to), func(f *Fault) bool { return f.Destroys && (f.VM == "" || f.VM == vm) })
}

// Forgot reports whether the store lost records between two times, or was still catching up from that.
func (r *Record) Forgot(from, to Time) bool {
	const hostsReport = 5
	return slices.ContainsFunc(r.faultsOn("", from-hostsReport, to), func(f *Fault) bool { return f.Forgets })
}

// actsLate is for how long after it has failed a command may still act.
const actsLate = 20

// asked finds a command for a VM that may have acted between two times. One that failed may act late.
func (r *Record) asked(vm string, from, to Time, verbs ...string) *Command {
	for _, c := range r.Commands {
		late := Time(0.3)
		if c.failed() {
			late = actsLate
		}
		if c.overlaps(from-late, to) && c.Has(vm) && slices.Contains(verbs, c.Verb()) {
			return c
		}
	}
	return nil
}

// unfinishedReboot finds a `vm reboot` that failed or was interrupted, and that a later leader may have
// finished with a boot at some time. It accounts for one boot alone: the first since it was given.
// That is due as soon as for any command, but for the time that faults have taken.
// A stop or a deletion that has succeeded since calls it off, and so does a store that has lost its records.
func (r *Record) unfinishedReboot(vm string, replaced *Run, booted Time) *Command {
	var faults []Span
	for _, f := range r.Faults {
		faults = append(faults, f.Span)
	}
	for _, c := range r.Commands {
		if c.Verb() != "vm reboot" || !c.Has(vm) || !c.failed() || replaced.From > c.From || c.From > booted {
			continue
		}
		calledOff := slices.ContainsFunc(r.Commands, func(later *Command) bool {
			return later.Exit == 0 && later.Has(vm) && later.From > c.From && later.To < booted && (later.Verb() == "vm stop" || later.Verb() == "vm delete")
		})
		forgotten := slices.ContainsFunc(r.Faults, func(f *Fault) bool { return f.Forgets && f.From > c.To && f.From < booted })
		if !calledOff && !forgotten && unexcused(Span{c.To, booted}, faults) <= actsLate {
			return c
		}
	}
	return nil
}
