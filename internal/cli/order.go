package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tallowmere/ferry/api/client"
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/domain/movehook"
)

// An orderForm is an order as the flags of a verb fill it in.
type orderForm struct {
	*ferryv1.Order
	flags *pflag.FlagSet

	deadline, keep time.Duration
	at             string
	detach         bool
	silence        time.Duration
	slowdown       float64
}

// orderFlags adds the flags of every verb that starts a job.
func orderFlags(cmd *cobra.Command) *orderForm {
	o := &orderForm{Order: &ferryv1.Order{}, flags: cmd.Flags()}
	o.flags.DurationVar(&o.deadline, "deadline", ferryv1.DefaultDeadline, "refuse the job if it would take longer than this, and abort the moves that are unfinished by then")
	// --dry-run shows the plan and its blockers, in under 0.2 s in an idle fleet. It is off because it moves nothing.
	// Turn it on before a maintenance. See journal/earlier-results.md.
	o.flags.BoolVar(&o.DryRun, "dry-run", false, "print the plan and every blocker, and change nothing")
	// --partial moves what can move, where the job would be refused. It is off because tenants would be disturbed for a
	// place that still cannot be powered off. Turn it on if the rest can wait or be shut down. The gain was not
	// measured. See journal/controller.md.
	o.flags.BoolVar(&o.Partial, "partial", false, "move the VMs that can be moved, even if others cannot")
	o.flags.StringVar(&o.Id, "id", "", "a `name` for the job; repeating the command with the same name follows that job instead of starting another")
	// --bandwidth, and --ahead-bandwidth before a window, leave room on the links for tenants. There is no cap by
	// default, because one slows the job, and a busy VM may not converge under it. Set one if the moves crowd out other
	// traffic. The gain was not measured. See journal/preparation.md.
	o.flags.Var(rateValue((*fleet.Rate)(&o.Bandwidth)), "bandwidth", "the most bandwidth that all the moves together may use, such as 5Gbit")
	o.flags.StringVar(&o.Reason, "reason", "", "why, for the record and for other operators")
	// --detach frees the terminal at once. It is off because the exit code then says only that the job was accepted.
	// Turn it on for a job that is hours away. The gain was not measured. See journal/operator-api.md.
	o.flags.BoolVar(&o.detach, "detach", false, "return as soon as the job is accepted, and leave it to the controller")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if err := o.finish(time.Now()); err != nil {
			return badInput(err)
		}
		return nil
	}
	return o
}

// windowFlags adds the flags of a drain and of a return.
func (o *orderForm) windowFlags(cmd *cobra.Command) {
	// --prepare and --at shorten the drain itself: prepared-slice took 0.38 to 0.39 times its wire bound, and the
	// unprepared rack-slice 1.20 to 1.23 (journal/earlier-results.md). They are off because the copies take the
	// destinations' memory, and bandwidth to stay fresh. Turn one on if the window is short and known ahead. See
	// journal/preparation.md.
	o.flags.BoolVar(&o.Prepare, "prepare", false, "only copy the VMs' memory ahead, for the same command to use later, and move nothing")
	o.flags.StringVar(&o.at, "at", "", "copy ahead, and move the VMs in a window that opens at this `time`: 02:00, \"2030-01-31 02:00\", RFC 3339, or a duration from now such as 8h")
	o.flags.Var(rateValue((*fleet.Rate)(&o.AheadBandwidth)), "ahead-bandwidth", "with --at: a lower cap that holds only until the window opens")
	o.flags.DurationVar(&o.keep, "keep", ferryv1.DefaultKeep, "free the copies of --prepare that are still unused this long after they were due")
	// --now drains a place at once although it has a schedule. It is off because somebody chose that window, and the
	// schedule is dropped. Turn it on in an emergency. The gain was not measured. See journal/maintenance.md.
	o.flags.BoolVar(&o.Now, "now", false, "begin at once although the place has a schedule, and drop its next one")
	cmd.MarkFlagsMutuallyExclusive("now", "at")
	cmd.MarkFlagsMutuallyExclusive("now", "prepare")
}

func (o *orderForm) excludeFlag(cmd *cobra.Command) {
	o.flags.StringSliceVar(&o.Exclude, "exclude", nil, "a `rack` or host to which no VM may go; repeat it for more")
	cmd.RegisterFlagCompletionFunc("exclude", placeNames.complete)
}

// limitFlags adds the flags that go beyond the VMs' own limits, given the ends of their descriptions.
func (o *orderForm) limitFlags(silence, slowdown string) {
	o.flags.DurationVar(&o.silence, "max-silence", 0, "the longest silence that "+silence)
	o.flags.Float64Var(&o.slowdown, "max-slowdown", 0, "the share of its write speed that "+slowdown)
}

// limits returns what those flags say, or nil if none was given.
func (o *orderForm) limits() (policy *ferryv1.Policy) {
	given := &ferryv1.Policy{}
	if o.flags.Changed("max-silence") {
		given.MaxSilence, policy = durationpb.New(o.silence), given
	}
	if o.flags.Changed("max-slowdown") {
		given.MaxSlowdown, policy = &o.slowdown, given
	}
	return policy
}

// overrideFlags adds the flags by which a drain goes beyond its VMs' policies.
func (o *orderForm) overrideFlags() {
	// --if-stuck restart empties a place although some VMs cannot move live. It is off because those VMs lose their
	// memory, whatever their tenants chose. Turn it on for a host that is about to fail. See journal/stuck-vms.md.
	o.flags.StringVar(&o.IfStuck, "if-stuck", "", "`block`, or restart on another host each VM that cannot move live, whatever its policy says; needs --reason")
	// The overrides let a VM leave that would refuse the drain. They are off because they break what its tenant was
	// promised. Turn them on for a host that is about to fail. See journal/making-room.md.
	o.limitFlags("a VM may have if it could not leave otherwise; needs --reason", "a VM may lose if it could not leave otherwise; needs --reason")
	o.flags.BoolVar(&o.IgnoreSpread, "ignore-spread", false, "let a VM join others of its spread group if it could not leave otherwise; needs --reason")
}

// finish puts into the order the flags that need more than parsing.
func (o *orderForm) finish(now time.Time) error {
	if o.deadline <= 0 {
		return errors.New("--deadline must be longer than zero, such as 20m")
	}
	if o.flags.Changed("at") {
		when, err := parseFutureTime(o.at, now)
		if err != nil {
			return err
		}
		o.At = timestamppb.New(when)
		o.Prepare = false
	}
	// An order with an id may be a repeat, for which a deadline that is left out means the first one's.
	if o.flags.Changed("deadline") || !o.Prepare && o.Id == "" {
		o.Deadline = durationpb.New(o.deadline)
	}
	o.Policy = o.limits()
	if o.flags.Changed("keep") {
		if !o.Prepare || o.keep <= 0 {
			return errors.New("--keep needs --prepare without --at, and a duration longer than zero")
		}
		o.Keep = durationpb.New(o.keep)
	}
	return nil
}

// run submits an order and, unless it is to detach, follows its job to the end.
func (c *console) run(ctx context.Context, o *orderForm) error {
	ctx = client.WithinWindow(client.GivenAt(ctx, time.Now()), o.Order)
	if o.Id == "" && len(o.Move) == 0 {
		if err := c.reuseJobID(ctx, o.Order); err != nil {
			return err
		}
	}
	if !o.detach {
		return c.follow(ctx, func(progress func(*ferryv1.Job)) (*ferryv1.Job, error) { return c.Run(ctx, o.Order, progress) })
	}
	job, err := c.Submit(ctx, o.Order)
	if err != nil {
		return err
	}
	if job.Answered() {
		return c.conclude(ctx, job)
	}
	return c.print(apiJSON{job}, func(w io.Writer) { show.Accepted(w, job) })
}

// reuseJobID gives an order the id of an identical job that is under way:
// typing the command again is how most people will attach.
func (c *console) reuseJobID(ctx context.Context, order *ferryv1.Order) error {
	list, err := c.ListJobs(ctx, &ferryv1.ListJobsRequest{})
	for _, job := range list.GetJobs() {
		order.Id = job.Order.Id
		cancelled := slices.ContainsFunc(job.Interventions, func(i *ferryv1.Intervention) bool { return i.What == ferryv1.Cancelled })
		if !job.Over() && !cancelled && proto.Equal(order, job.Order) {
			fmt.Fprintf(c.status, "%s has already given the same order, which is job %s\n", job.User, job.Order.Id)
			return nil
		}
	}
	order.Id = ""
	return err
}

// follow shows a job's progress and then its outcome.
func (c *console) follow(ctx context.Context, watch func(progress func(*ferryv1.Job)) (*ferryv1.Job, error)) error {
	meter := show.NewMeter(c.status)
	job, err := watch(meter.Update)
	meter.Clear()
	if err != nil && job != nil {
		if ctx.Err() != nil {
			err = errors.New("interrupted")
		}
		return fmt.Errorf("%v\n  job %s continues on the controller\n  try: ferry attach %[2]s to watch it, or ferry cancel %[2]s to stop it", plain(err), job.Order.GetId())
	} else if err != nil {
		return err
	}
	return c.conclude(ctx, job)
}

// conclude shows a job's outcome and where that leaves its places, and turns it into an exit code.
func (c *console) conclude(ctx context.Context, job *ferryv1.Job) error {
	job = c.awaitMemoryChecks(ctx, job)
	err := c.showConclusion(ctx, job)
	switch {
	case slices.ContainsFunc(job.Moves, (*ferryv1.Task).Damaged):
		return errors.New("a VM's memory was corrupted during its move; see \"The memory check failed\" in the runbook")
	case err == nil && slices.ContainsFunc(job.Moves, (*ferryv1.Task).Unheard):
		return exitError{code: exitNotSafe}
	}
	return err
}

// awaitMemoryChecks gives a source that was silent at a commit a moment to report its check, as an
// agent that has only restarted will. It returns the job as it then is.
func (c *console) awaitMemoryChecks(ctx context.Context, job *ferryv1.Job) *ferryv1.Job {
	const patience, askEvery = 5 * time.Second, 250 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, min(patience, job.Due.AsTime().Sub(job.Ended.AsTime())))
	defer cancel()
	for slices.ContainsFunc(job.Moves, (*ferryv1.Task).Unheard) && wait.For(ctx, askEvery) {
		if later, err := c.GetJob(ctx, &ferryv1.GetJobRequest{Id: job.Order.GetId()}); err == nil && later.Job.GetOutcome() == job.Outcome {
			job = later.Job
		}
	}
	return job
}

// showConclusion is conclude, but for the exit code that the memory checks call for.
func (c *console) showConclusion(ctx context.Context, job *ferryv1.Job) error {
	if !c.json {
		c.printText(func(w io.Writer) { show.Outcome(w, job) })
	}
	c.explainEmptyReturn(ctx, job)
	homes := c.hostsAfterReturn(ctx, job)
	if !c.json && len(homes) > 0 {
		c.printText(func(w io.Writer) { show.Reopened(w, "back in service", job.Order.ReturnTo, homes) })
	}
	if err := c.confirmSafe(ctx, jobResult{job: job}); err != nil {
		return err
	}
	if job.Outcome == ferryv1.Committed && isInMaintenance(job.Order.ReturnTo, homes) {
		return fmt.Errorf("job %s has ended, but %s has been drained again\n  try: ferry status; a new return needs another --id", job.Order.Id, job.Order.ReturnTo)
	}
	switch {
	case job.Outcome == ferryv1.Refused:
		return exitError{code: exitRefused}
	case job.Outcome == ferryv1.TakenOver && job.Order.At != nil:
		return exitError{code: exitFailed} // whoever waited for the moves must not take them for done
	case slices.Contains([]string{ferryv1.Drained, ferryv1.Committed, ferryv1.Planned, ferryv1.Prepared, ferryv1.TakenOver}, job.Outcome):
		return nil
	}
	return exitError{code: exitFailed}
}

// confirmSafe prints a result. If its job has drained, it fails unless every place is safe to power off.
func (c *console) confirmSafe(ctx context.Context, result jobResult) error {
	job := result.job
	if job.Outcome == ferryv1.Drained {
		for _, place := range result.places() {
			check, err := c.awaitSafe(ctx, place)
			if err != nil {
				return exitError{exitNotSafe, fmt.Errorf("%s is drained, but may not be safe to power off: %v\n  try: ferry host check %[1]s", place, plain(err))}
			}
			result.checks = append(result.checks, check)
		}
	}
	if err := c.print(result, result.showPowerOff); err != nil {
		return err
	}
	if slices.ContainsFunc(result.powerOff().Blockers, func(b *ferryv1.Blocker) bool { return b.Kind == ferryv1.BlockedByDomain }) {
		return exitError{code: exitFailed} // the place is not empty, as the check has just said
	}
	if result.isUndone() {
		return fmt.Errorf("job %s has ended, but %s is no longer empty and closed, or holds a copy that no drain can move\n  try: follow the advice above; a new drain needs another --id", job.Order.Id, show.Names(result.unsafePlaces()))
	}
	if !result.powerOff().Safe {
		return exitError{code: exitNotSafe}
	}
	return nil
}

// longestWaits says for how long a drain waits for each kind of blocker that a move leaves behind.
var longestWaits = map[string]time.Duration{ferryv1.BlockedByHook: movehook.MaxTimeout, ferryv1.BlockedByLeaving: leavingTimeout}

// awaitSafe checks a place that has just been drained. It waits for redirects and move hooks, and then longer if only
// endpoints are in the way, since one that has just died is passed over in time.
func (c *console) awaitSafe(ctx context.Context, place string) (*ferryv1.CheckPowerOffResponse, error) {
	check, err := c.checkPowerOff(ctx, place, confirmTimeout)
	began := time.Now()
	isAwaited := func(b *ferryv1.Blocker) bool { return time.Since(began) < longestWaits[b.Kind] }
	if i := slices.IndexFunc(check.GetBlockers(), isAwaited); i >= 0 {
		fmt.Fprintf(c.status, "waiting: %s\n", check.Blockers[i].Reason)
	}
	for err == nil && slices.ContainsFunc(check.Blockers, isAwaited) {
		check, err = c.checkPowerOff(ctx, place, confirmTimeout)
	}
	if err != nil || check.Safe || slices.ContainsFunc(check.Blockers, func(b *ferryv1.Blocker) bool { return b.Kind != ferryv1.BlockedByRoutes }) {
		return check, err
	}
	fmt.Fprintf(c.status, "waiting up to %v more: %s\n", silentHostTimeout, check.Blockers[0].Reason)
	return c.checkPowerOff(ctx, place, silentHostTimeout)
}

// hostsAfterReturn lists the hosts that a return should have reopened. It is nil for any other
// job, and if the hosts cannot be listed: the job's outcome stands even then.
func (c *console) hostsAfterReturn(ctx context.Context, job *ferryv1.Job) []*ferryv1.Host {
	place := job.Order.ReturnTo
	if place == "" || job.Outcome == ferryv1.Refused || job.Outcome == ferryv1.Planned || job.Preparation != nil {
		return nil
	}
	list, _ := c.ListHosts(ctx, &ferryv1.ListHostsRequest{At: place})
	return list.GetHosts()
}

// explainEmptyReturn says why a return may have found no VM, although some were drained.
func (c *console) explainEmptyReturn(ctx context.Context, job *ferryv1.Job) {
	place := job.Order.ReturnTo
	if place == "" || len(job.Moves) > 0 || job.Outcome == ferryv1.Refused {
		return
	}
	if list, _ := c.ListMaintenances(ctx, &ferryv1.ListMaintenancesRequest{}); list.GetSomeMayBeLost() {
		fmt.Fprintf(c.status, "Ferry knows of no VM that is away from a home in %s, but the store has been wiped or restored, and may have lost the homes from a drain before that\n  try: ferry move VM --to %[1]s, for each VM that belongs there\n", place)
	}
}

// isInMaintenance reports whether a maintenance of exactly that place holds any of the hosts.
// A return ends every such maintenance.
func isInMaintenance(place string, hosts []*ferryv1.Host) bool {
	for _, host := range hosts {
		for _, hold := range host.Holds {
			if hold.Maintenance != "" && hold.Place == place {
				return true
			}
		}
	}
	return false
}

// A jobResult is a job that has ended and, after a drain, the answer to what
// the operator will ask next.
type jobResult struct {
	job    *ferryv1.Job
	checks []*ferryv1.CheckPowerOffResponse // one for each place
}

// places names every place that the operator typed, whether or not the job has kept it.
func (r jobResult) places() []string { return append(r.job.Order.Places(), r.job.Order.Dropped...) }

func (r jobResult) unsafePlaces() (places []string) {
	for i, check := range r.checks {
		if !check.Safe {
			places = append(places, r.places()[i])
		}
	}
	return places
}

// powerOff is the answer for all the places together.
func (r jobResult) powerOff() *ferryv1.CheckPowerOffResponse {
	all := &ferryv1.CheckPowerOffResponse{}
	for _, check := range r.checks {
		proto.Merge(all, check)
	}
	all.Safe = len(all.Blockers) == 0
	return all
}

// isUndone reports whether a drain's outcome is no longer true, as when its id is given again.
func (r jobResult) isUndone() bool {
	return slices.ContainsFunc(r.powerOff().Blockers, func(b *ferryv1.Blocker) bool {
		return b.Kind == ferryv1.BlockedByCopy || b.Kind == ferryv1.BlockedByOpen
	})
}

func (r jobResult) showPowerOff(w io.Writer) {
	for i, check := range r.checks {
		show.PowerOff(w, r.places()[i], check)
	}
}

// MarshalJSON writes the job's own fields, and beside them power_off.
func (r jobResult) MarshalJSON() ([]byte, error) {
	job, err := apiJSON{r.job}.MarshalJSON()
	if err != nil || len(r.checks) == 0 {
		return job, err
	}
	var fields map[string]any
	if err := json.Unmarshal(job, &fields); err != nil {
		return nil, err
	}
	fields["power_off"] = apiJSON{r.powerOff()}
	return json.Marshal(fields)
}
