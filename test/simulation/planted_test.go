package simulation

import (
	"slices"
	"strings"
	"testing"
)

// Ferry once gave each of these wrong answers to an operator. Each is planted again, in a
// copy of the code, and must break one of the rules given.
var wrongAnswers = []struct {
	name   string
	breaks []rule
	edits  []edit
}{
	{"safe, after an agent has named another rack", []rule{ruleSafe}, []edit{
		{"fleet/hold.go", "return hold.Place == place })", "return false })"},
	}},
	{"safe, and then a queued move lands there", []rule{ruleSafe, ruleHolds}, []edit{
		{"store/rules/holds.go", "if !sealed {", "if !sealed || true {"},
		{jobs + "job/waiting.go", `sealed && task.Within != ""`, "sealed && false"},
		{"controller/plan/plan.go", "!(m.Job.Homeward && h.Name == m.Within)", "h.Name != m.Within"},
	}},
	{"safe, although the empty rack is open", []rule{ruleSafe}, []edit{
		{"controller/poweroff/poweroff.go", "if len(open) > 0 {", "if len(open) < 0 {"},
	}},
	{"a plain drain overrides a schedule", []rule{ruleWindow}, []edit{
		{jobs + "job/draft.go", "case draft.Order.Now:\n\t\treturn false", "case draft.Order.At == nil:\n\t\treturn false"},
	}},
	{"a drain that starts late gets a whole new window", []rule{ruleWindow}, []edit{
		{jobs + "job/job.go", opensAt, opensAt + "; if started.Sub(j.Opens) > 2*time.Second { j.Opens = started }"},
	}},
	{"a drain may be five minutes late", []rule{ruleWindow}, []edit{
		{jobs + "job/job.go", "	j.Ahead = order.GetPrepare()", "if order.GetAt() != nil { j.Due = j.Due.Add(5*time.Minute) }; j.Ahead = order.GetPrepare()"},
	}},
	{"a window opens early after a clock is corrected", []rule{ruleWindow}, []edit{
		{jobs + "job/job.go", opensAt, "j.Opens = started.Add(order.At.AsTime().Sub(started))"},
	}},
	{"a restore brings back a schedule", []rule{ruleWindow, ruleHolds}, []edit{
		{jobs + "runner.go", "j.AwaitOperator(restartedAs, time.Now())", "_ = restartedAs"},
	}},
	{"a schedule keeps its old time", []rule{ruleWindow, ruleProgress}, []edit{
		{jobs + "admitter.go", "reschedules = j.IsRescheduledBy(order)", "order = j.Order"},
	}},
	{"next week's schedule ends tonight's", []rule{ruleProgress}, []edit{
		{jobs + "job/draft.go", "candidates = prepared", "candidates = slices.Concat(scheduled, prepared)"},
	}},
	{"next week's schedule takes tonight's room", []rule{ruleProgress}, []edit{
		{jobs + "job/holds.go", "for _, other := range s.Schedules() {", `for _, other := range s.Schedules() {
			if other.ID() != draft.ID() {
				for _, t := range other.Tasks { if h := v.Fleet[t.To]; h != nil { h.Used += t.VM.Memory } }
			}`},
	}},
	{"one refusal in the window is final", []rule{ruleProgress}, []edit{
		{jobs + "job/schedule.go", "risk = draft.refusal()", "risk = draft.refusal(); if !draft.Ahead { j.Preparation.Ending = ferryv1.Expired }"},
	}},
	{"a hopeless schedule looks healthy", []rule{ruleWatch}, []edit{
		{jobs + "runner.go", "r.review(j, false)", "_ = j"},
	}},
	{"a rack's return reopens a host with a bad DIMM", []rule{ruleHolds}, []edit{
		{jobs + "job/draft.go", "case m.Place != place:", "case m.Place != place && !(draft.IsReturn() && strings.HasPrefix(m.Place, place)):"},
	}},
	{"a second drain replaces a VM's home", []rule{ruleHomes}, []edit{
		{jobs + "maintenance/book.go", `home != "" && (!m.Ended()`, `false && (!m.Ended()`},
	}},
	{"the dry run of several racks looks only at the first", []rule{ruleDryRun}, []edit{
		{jobs + "job/draft.go", "places := draft.Order.Places()", "places := draft.Order.Places(); if draft.Order.DryRun { places = places[:min(len(places), 1)] }"},
	}},
	{"a refused return reopens its rack", []rule{ruleDryRun, ruleHolds}, []edit{
		{jobs + "admitter.go", "j.Become(draft)", "j.Become(draft); if j.Outcome != \"\" && j.IsReturn() { s.Undrain(j.Order.ReturnTo, r.fleet.View(job.Scope{})) }"},
	}},
	{"deleting a queued VM makes the drain partial", []rule{ruleOutcome}, []edit{
		{jobs + "job/waiting.go", "case deleted && task.Parent.byHand():", "case deleted:"},
	}},
	{"safe, although a host has joined the rack", []rule{ruleSafe}, []edit{
		{jobs + "job/racks.go", "if !m.Has(name) {", "if !m.Has(name) && m.Stage() != maintenance.Safe {"},
	}},
	{"an excluded rack's new host takes VMs", []rule{ruleWindow}, []edit{
		{jobs + "job/racks.go", "if named[h.Rack] {", "if named[h.Rack] && false {"},
	}},
	{"aborted, and then a late order opens the move", []rule{ruleOutcome}, []edit{
		{jobs + "attempt/outcome.go", "if done && !open && !a.MustBeRevoked(e) {", "if done && !open {"},
	}},
	{"aborted, because the hosts are silent", []rule{ruleOutcome}, []edit{
		{jobs + "attempt/outcome.go", "case a.cannotGoOn(e):", "case true:"},
	}},
	{"a prepared copy joins a VM of its spread group", []rule{ruleSpread}, []edit{
		{jobs + "job/spread.go", "if !t.VM.MustSpread() ||", "if true ||"},
	}},
	{"a clock that is corrected after a change of leader shifts a window", []rule{ruleWindow}, []edit{
		{jobs + "job/state.go", "*t = now.Add(t.Sub(now))", "_ = t"},
	}},
	{"a clock that is corrected before a change of leader shifts a window", []rule{ruleWindow}, []edit{
		{"ledger/clock.go", "o.ahead - fleet.ClockSteps(o.at, time.Now())", "o.ahead + 0*fleet.ClockSteps(o.at, time.Now())"},
	}},
	{"committed, of a return that was cut short", []rule{ruleOutcome}, []edit{
		{jobs + "job/waiting.go", "case task.Parent.Ahead || s.book.HomeOf(vm.Name) != task.Within:", "case true:"},
	}},
	{"a start parts a VM from a local disk that has never moved", []rule{ruleDisks}, []edit{
		{"controller/preflight/disks.go", "if !pinned && here.GetLocal() {", "if false {"},
	}},
	{"a restored drive's old disk boots", []rule{ruleDisks}, []edit{
		{"controller/disksurvey/survey.go", "isNewer := e.Labels[vm.DisksID()].Outdates(label)", "isNewer := false"},
	}},
}

const (
	jobs    = "controller/jobs/"
	opensAt = "j.Opens = order.At.AsTime()"

	// searchRuns is over ten times the runs in which the rarest wrong answer is found once.
	searchRuns = 5000
)

func TestWrongAnswersAreFound(t *testing.T) {
	for _, wrong := range wrongAnswers {
		t.Run(wrong.name, func(t *testing.T) {
			found := func(r result) bool {
				return slices.ContainsFunc(wrong.breaks, func(broken rule) bool { return strings.HasPrefix(r.Failure, string(broken)+":") })
			}
			family := 0
			if slices.Contains(wrong.breaks, ruleDisks) {
				family = diskSeeds
			}
			results := playAll(t, build(t, wrong.edits...), seedsFrom(family+*firstSeed, searchRuns), found)
			i := slices.IndexFunc(results, found)
			if i < 0 {
				t.Fatalf("none of %d runs broke the rule %q", len(results), wrong.breaks)
			}
			t.Logf("seed %d: %s", results[i].Seed, results[i].Failure)
		})
	}
}

// This is quick, so that whoever changes the code in which a defect is planted hears of it at once.
func TestEveryWrongAnswerCanBePlanted(t *testing.T) {
	for _, wrong := range wrongAnswers {
		applyEdits(t, map[string]string{}, "../../internal", wrong.edits)
	}
}
