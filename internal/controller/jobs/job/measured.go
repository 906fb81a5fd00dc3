package job

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/health"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A job that ends late has measured a link: the bytes that its plan needed, over the time that they took.
// Whatever held it up counts, since that will hold up the next job there too. Later estimates go by that
// rate. It changes no plan and refuses no job, since the fault may have been mended.

// A passage is what a job has sent over one link.
type passage struct {
	planned, done fleet.Bytes // by the moves' forecasts
	resent        fleet.Bytes // besides, by the attempts that committed; what a fault has wasted does not count
	attempts      []*ferryv1.Attempt
	hosts         map[string]bool
}

// rememberRates is for a job that has ended.
func (s *State) rememberRates(j *Job, hosts plan.Fleet, now time.Time) {
	passages := j.passages(hosts)
	aroundMoves := max(j.age(now)-timeCovered(j.attempts(), fleet.Forever), 0) // which a slow store lengthens
	for link, p := range passages {                                            // any order
		if p.done == 0 {
			continue
		}
		moving := timeCovered(p.attempts, longestMeasuredGap)
		took := moving
		if aroundMoves <= min(moving, 2*longestMeasuredGap) { // or else the job has waited for something
			took += aroundMoves
		}
		planned := time.Duration(float64(j.Plan.PlannedTime()) * float64(p.done) / float64(p.planned))
		compressed := min(j.Plan.PlannedTime().Seconds()/j.Plan.GetWireBound().AsDuration().Seconds(), 1)
		rate := fleet.Rate(compressed) * (p.done + p.resent).Per(took)
		s.health.NoteCarried(link, rate)

		// The link that is blamed is the narrowest that those moves have in common.
		isBlamed := link.Uplink && len(p.hosts) > 1
		if !link.Uplink {
			uplink := passages[plan.LinkName{Owner: hosts[link.Owner].Rack, Uplink: true, In: link.In}]
			isBlamed = uplink == nil || len(uplink.hosts) == 1 || !uplink.hosts[link.Owner]
		}
		if isBlamed && link.In == j.IsReturn() && j.wasBoundByLinks() && moving >= minMeasuredTime && float64(took) > notablySlower*float64(planned) {
			s.health.RememberRate(link, rate, j.ID(), now)
		}
	}
}

// wasBoundByLinks reports whether the job's plan was mostly a matter of its links' rates, and was left alone.
func (j *Job) wasBoundByLinks() bool {
	onWire := j.Plan.GetWireBound().AsDuration()
	if rate := fleet.Rate(j.Plan.GetBottleneckRate()); rate > 0 {
		onWire = max(onWire, rate.Time(fleet.Bytes(j.Plan.Bytes)))
	}
	return 2*onWire >= j.Plan.PlannedTime() && j.Plan.GetDiskBytes() == 0 &&
		!slices.ContainsFunc(j.Interventions, func(i *ferryv1.Intervention) bool { return i.Extension == nil })
}

// passages is empty for a job whose bytes were sent ahead, at no set rate.
func (j *Job) passages(hosts plan.Fleet) map[plan.LinkName]*passage {
	passages := map[plan.LinkName]*passage{}
	if j.Ahead || j.copiedAhead != nil || j.Plan.PlannedTime() <= 0 {
		return passages
	}
	faultsRecur := j.faultsRecur()
	for _, t := range j.Tasks {
		planned, last := fleet.Bytes(t.forecast.GetBytes()), t.lastAttempt()
		from, to := hosts[cmp.Or(last.GetFrom(), t.Origin)], hosts[last.GetTo()]
		if from == nil || t.State != TaskCommitted && t.State != TaskAborted {
			continue
		}
		done, resent, attempts := planned, max(fleet.Bytes(last.GetSent())-planned, 0), t.attempts
		if !faultsRecur {
			attempts = attempts[max(len(attempts)-1, 0):]
		}
		if last.GetOutcome() != ferryv1.Committed {
			done, resent = 0, 0
			for _, a := range attempts {
				done = max(done, min(fleet.Bytes(a.Sent), planned))
			}
		}
		add := func(link plan.LinkName, host string) {
			if passages[link] == nil {
				passages[link] = &passage{hosts: map[string]bool{}}
			}
			p := passages[link]
			p.planned, p.done, p.resent = p.planned+planned, p.done+done, p.resent+resent
			p.attempts, p.hosts[host] = append(p.attempts, attempts...), true
		}
		add(plan.LinkName{Owner: from.Name}, from.Name)
		if to == nil || to.Rack != from.Rack {
			add(plan.LinkName{Owner: from.Rack, Uplink: true}, from.Name)
		}
		if to != nil {
			add(plan.LinkName{Owner: to.Name, In: true}, to.Name)
		}
		if to != nil && to.Rack != from.Rack {
			add(plan.LinkName{Owner: to.Rack, Uplink: true, In: true}, to.Name)
		}
	}
	return passages
}

// faultsRecur reports whether attempts have had to be made again at more than one time.
func (j *Job) faultsRecur() bool {
	var failures []time.Time
	for _, t := range j.Tasks {
		for _, a := range t.attempts[:max(len(t.attempts)-1, 0)] {
			failures = append(failures, endOf(a))
		}
	}
	slices.SortFunc(failures, time.Time.Compare)
	return len(failures) > 0 && failures[len(failures)-1].Sub(failures[0]) > oneIncident
}

// A hindsight is a trial's estimate by what its links have carried.
type hindsight struct {
	remembered health.Remembered
	asPlanned  time.Duration // the part of the trial's estimate that is for its own live moves

	used                     []*ferryv1.MeasuredRate // those that the trial's moves cross
	asConfigured, asMeasured time.Duration           // zero unless some link is slow
}

// estimateAsLastMeasured plays the planned moves over links that carry what they last did.
func (t *Trial) estimateAsLastMeasured() {
	if t.draft.Scheduled() || len(t.Blockers) > 0 && !t.draft.Partial {
		return
	}
	used, isSlowNow := health.Remembered{}, false
	for _, m := range t.wanted {
		from, to := t.view.Fleet[m.From], t.view.Fleet[m.To]
		if from == nil || to == nil {
			continue
		}
		isSlowNow = isSlowNow || from.ShortOut != plan.Shortfall{} || to.ShortIn != plan.Shortfall{}
		links := []plan.LinkName{{Owner: m.From}, {Owner: m.To, In: true}}
		if from.Rack != to.Rack {
			links = append(links, plan.LinkName{Owner: from.Rack, Uplink: true}, plan.LinkName{Owner: to.Rack, Uplink: true, In: true})
		}
		for _, link := range links {
			if record := t.hindsight.remembered[link]; record != nil {
				used[link] = record
			}
		}
	}
	if len(used) == 0 && !isSlowNow {
		return
	}
	rates := map[plan.LinkName]fleet.Rate{}
	for link, record := range used { // any order
		rates[link] = fleet.Rate(record.Rate)
	}
	t.hindsight.used = slices.SortedFunc(maps.Values(used), func(a, b *ferryv1.MeasuredRate) int {
		return cmp.Or(cmp.Compare(a.Rate, b.Rate), cmp.Compare(a.Link(), b.Link()))
	})
	if t.hindsight.asConfigured = t.hindsight.asPlanned; isSlowNow {
		t.hindsight.asConfigured = t.simulateWith(nil)
	}
	if len(used) > 0 {
		t.hindsight.asMeasured = t.simulateWith(rates)
	}
}

func (t *Trial) simulateWith(rates map[plan.LinkName]fleet.Rate) (estimate time.Duration) {
	for _, end := range plan.Simulate(t.view.Fleet.AsMeasured(rates), plan.Clone(slices.Concat(t.clones, t.wanted)))[len(t.clones):] {
		if end < fleet.Forever {
			estimate = max(estimate, end)
		}
	}
	return estimate
}

// widenEstimate gives a concluded draft its estimate by the measured rates, beside that by the configured ones. A
// whole job's measure outranks the trial's own, which goes by the last few seconds of moves.
func (j *Job) widenEstimate(t *Trial) {
	h := t.hindsight
	likely := cmp.Or(h.asMeasured, h.asPlanned)
	if h.asConfigured == 0 || float64(likely) <= leastShownSlowdown*float64(h.asConfigured) {
		return
	}
	rest := max(t.Estimate-h.asPlanned, 0)
	j.Expected = t.at.Add(likely + rest)
	slow := j.age(j.Expected)
	j.Plan.BestEstimate, j.Plan.Estimate = durationpb.New(j.age(t.at.Add(h.asConfigured+rest))), durationpb.New(slow)
	j.Plan.Measured = h.used[:min(len(h.used), maxMeasuredListed)]
	if window := j.Order.WindowLength(); slow > window && (j.risk == nil || j.risk.Kind == string(plan.Deadline)) && !j.Ahead && !j.Partial {
		j.risk = &ferryv1.Blocker{
			Kind: string(plan.Deadline), Cure: "raise --deadline, unless the links have been mended since",
			Reason: fmt.Sprintf("at the rates that their links last carried, the moves would take %v, and their window has only %v", slow.Round(100*time.Millisecond), window),
		}
	}
}
