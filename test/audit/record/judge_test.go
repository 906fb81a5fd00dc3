package record

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// cleanMove has db move from r0h0 to r1h0 at second 110, with nothing wrong.
func cleanMove() *Record {
	r := &Record{Span: Span{100, 200}, VMs: []VM{{Name: "db", MaxSilence: 0.05}}, Endpoints: []string{"r2h0"}}
	r.Runs = map[string][]*Run{"db": {
		{Span: Span{90, 110}, Host: "r0h0", Copy: "first", Paused: true},
		{Span: Span{110.01, 201}, Host: "r1h0", Copy: "second"},
	}}
	r.Phases = []Phase{{At: 110, VM: "db", Name: "paused", Move: "m", From: "r0h0", To: "r1h0"}}
	r.Routes = []Route{{At: 110.02, Endpoint: "r2h0", VM: "db", Host: "r1h0", Sequence: 2}}
	details := map[string]string{"move": "m", "job": "j"}
	r.Events = []Event{
		{ID: "1", Kind: "move.notice", Time: Time(109).Std(), Subjects: []string{"db"}, Details: details},
		{ID: "2", Kind: "move.outcome", Outcome: "committed", Time: Time(111).Std(), Details: details},
	}
	r.Followed = r.Events
	r.Requests = map[string][]Request{}
	for at := r.From; at < r.To; at += 0.02 {
		r.Requests["db"] = append(r.Requests["db"], Request{at, at + 0.001})
	}
	return r
}

func (r *Record) answers(at Time, line string, exit int, out string) *Command {
	c := &Command{Span: Span{at, at + 0.5}, ID: len(r.Commands), Args: strings.Fields(line), Exit: exit, Out: out}
	r.Commands = append(r.Commands, c)
	return c
}

func (r *Record) loses(from, to Time) {
	for i, request := range r.Requests["db"] {
		if request.Sent > from && request.Sent < to {
			r.Requests["db"][i].Answered = 0
		}
	}
}

// reboots ends db's run at second 150, and boots it a little later.
func (r *Record) reboots() {
	r.Runs["db"][1].To = 150
	r.Runs["db"] = append(r.Runs["db"], &Run{Span: Span{160, 201}, Host: "r1h0", Copy: "third"})
}

// pausesAgain has db come back to r0h0, where a job with a window pauses it at second 120.
// Its keeper dies then, so that the run does not end in a pause.
func (r *Record) pausesAgain(opens Time) {
	r.Runs["db"][1].To, r.Runs["db"][1].Paused = 115, true
	r.Runs["db"] = append(r.Runs["db"], &Run{Span: Span{115.01, 201}, Host: "r0h0", Copy: "third"})
	r.Phases = append(r.Phases, Phase{At: 115, VM: "db", Name: "transferred", Move: "back", From: "r1h0", To: "r0h0"},
		Phase{At: 120, VM: "db", Name: "paused", Move: "again", From: "r0h0", To: "r1h0"})
	r.Routes = append(r.Routes, Route{At: 115.02, Endpoint: "r2h0", VM: "db", Host: "r0h0", Sequence: 3})
	details := map[string]string{"move": "again", "job": "later"}
	r.Events = append(r.Events, Event{ID: "3", Kind: "move.notice", Time: Time(119).Std(), Subjects: []string{"db"}, Details: details},
		Event{ID: "4", Kind: "move.outcome", Outcome: "aborted", Time: Time(121).Std(), Details: details})
	r.Followed, r.Jobs = r.Events, map[string]Job{"later": {Opens: opens.Std(), Due: Time(150).Std()}}
}

// rebootsLate has a reboot of db end with an exit code at second 150. The VM boots at second 182,
// and until second 170 no controller runs.
func (r *Record) rebootsLate(exit int) {
	r.reboots()
	r.Runs["db"][2].From = 182
	r.answers(149.9, "vm reboot db", exit, "")
	r.Events = append(r.Events, Event{ID: "3", Kind: "vm.reboot", Author: "operator0", Time: Time(150).Std(), Subjects: []string{"db"}})
	r.Followed = r.Events
	r.Faults = []*Fault{{Span: Span{150, 170}, Kind: "kill", Nodes: []string{"controller0", "controller1"}}}
}

// diesForGood ends db's run at second 150. Its host loses power at the given time.
func (r *Record) diesForGood(crash Time) {
	r.Runs["db"][1].To = 150
	r.loses(150, r.To)
	r.Faults = []*Fault{{Span: Span{crash, crash + 5}, Effects: Effects{Destroys: true}, Nodes: []string{"r1h0"}}}
}

func (r *Record) cordons(shown string) {
	r.Claims = []*Claim{{Span: Span{121, Never}, Kind: Cordoned, Subject: "r2", By: r.answers(120, "version", 0, "")}}
	r.answers(140, "host list", 0, shown)
}

// attaches has one job give these outcomes in turn.
func (r *Record) attaches(outcomes ...string) {
	for i, outcome := range outcomes {
		r.answers(Time(130+i), "attach k", 1, fmt.Sprintf(`{"order": {"id": "k"}, "outcome": %q, "moves": [{"vm": "db", "state": %[1]q}]}`, outcome))
	}
}

func TestEachCheckCanFail(t *testing.T) {
	for _, story := range []struct {
		name, broken string
		change       func(*Record)
	}{
		{"a clean move", "", func(*Record) {}},
		{"two copies run", "P1", func(r *Record) { r.Runs["db"][0].To = 110.05 }},
		{"a VM dies and boots by itself", "P11 P4", (*Record).reboots},
		{"or dies with its host", "P4", func(r *Record) {
			r.reboots()
			r.Faults = []*Fault{{Span: Span{150, 155}, Effects: Effects{Destroys: true}, Nodes: []string{"r1h0"}}}
		}},
		{"a refused reboot has stopped the VM", "P37 P4", func(r *Record) { r.reboots(); r.answers(149.9, "vm reboot db", 3, "") }},
		{"the next leader finishes a reboot that failed", "", func(r *Record) { r.rebootsLate(1) }},
		{"or one that was interrupted", "", func(r *Record) { r.rebootsLate(-1) }},
		{"or one that was refused", "P37 P4", func(r *Record) { r.rebootsLate(3) }},
		{"or long after any fault", "P4", func(r *Record) { r.rebootsLate(1); r.Faults[0].To = 160 }},
		{"or from a backup", "P4", func(r *Record) { r.rebootsLate(1); r.Faults[0].From, r.Faults[0].Forgets = 151, true }},
		{"or after a stop", "P4 P68", func(r *Record) { r.rebootsLate(1); r.answers(175, "vm stop db", 0, "") }},
		{"or for the second time", "P4", func(r *Record) {
			r.rebootsLate(1)
			r.Runs["db"] = slices.Insert(r.Runs["db"], 2, &Run{Span: Span{151, 152}, Host: "r1h0", Copy: "between"})
		}},
		{"a reboot fails only after the boot", "P4", func(r *Record) {
			r.rebootsLate(1)
			r.Faults[0].To = 160
			r.answers(190, "vm reboot db", 1, "")
		}},
		{"a second of requests is lost", "P28 P29", func(r *Record) { r.loses(130, 131) }},
		{"while the host is cut off", "", func(r *Record) {
			r.loses(130, 131)
			r.Faults = []*Fault{{Span: Span{130, 131}, Effects: Effects{Silences: true}, Nodes: []string{"r1h0"}}}
		}},
		{"a VM dies for good with its host", "", func(r *Record) { r.diesForGood(150) }},
		{"and had lost requests before that", "P28 P29", func(r *Record) { r.diesForGood(150); r.loses(148, 149) }},
		{"or had died long before its host", "P28", func(r *Record) { r.diesForGood(190) }},
		{"a route is late", "P22", func(r *Record) { r.Routes[0].At = 111 }},
		{"but the audit held the move up", "", func(r *Record) { r.Routes[0].At, r.Stalls = 111, []Span{{110.8, 110.9}, {110, 111}} }},
		{"a route comes in a long pause", "", func(r *Record) { r.Runs["db"][1].From = 110.5 }},
		{"or is from before the move", "P22", func(r *Record) { r.Routes[0].At = 109 }},
		{"one sequence leads to two hosts", "P24", func(r *Record) { r.Routes = append(r.Routes, Route{At: 120, VM: "db", Host: "r0h0", Sequence: 2}) }},
		{"a VM that runs is listed as lost", "P43", func(r *Record) { r.answers(130, "vm list", 0, `[{"name": "db", "state": "lost"}]`) }},
		{"a rack with a VM is called safe", "P41", func(r *Record) { r.answers(130, "host check r1", 0, "") }},
		{"a move that happened is called aborted", "P39", func(r *Record) {
			r.answers(130, "attach j", 1, `{"outcome": "aborted", "moves": [{"vm": "db", "attempts": [{"id": "m", "outcome": "aborted"}]}]}`)
		}},
		{"or is on record so", "P69", func(r *Record) { r.Events[1].Outcome = "aborted" }},
		{"an unknown outcome becomes known", "", func(r *Record) { r.attaches("unknown", "aborted") }},
		{"and then changes", "P48", func(r *Record) { r.attaches("unknown", "aborted", "lost") }},
		{"or becomes unknown again", "P48", func(r *Record) { r.attaches("unknown", "aborted", "unknown") }},
		{"a VM is paused after a cancel", "P58", func(r *Record) { r.answers(105, "cancel j", 0, "") }},
		{"a VM that has come back is paused in its window", "", func(r *Record) { r.pausesAgain(118) }},
		{"or before it", "P57", func(r *Record) { r.pausesAgain(121) }},
		{"a change leaves no event", "P68", func(r *Record) { r.answers(130, "cordon r2", 0, "") }},
		{"a cordon stays", "", func(r *Record) { r.cordons(`[{"name": "r2h0", "holds": [{"place": "r2"}]}]`) }},
		{"a cordon is forgotten", "P55", func(r *Record) { r.cordons(`[{"name": "r2h0"}]`) }},
	} {
		r := cleanMove()
		story.change(r)
		var broken []string
		findings := Judge(r).Findings
		for _, f := range findings {
			broken = append(broken, f.Promise)
		}
		if slices.Sort(broken); strings.Join(broken, " ") != story.broken {
			t.Errorf("%s: want %q broken, and found %v", story.name, story.broken, findings)
		}
	}
}
