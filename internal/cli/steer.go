package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/api/client"
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
)

func init() {
	verbs = append(verbs, attachCommand, pauseCommand, resumeCommand, capCommand, cancelCommand)
}

const namingJobs = `

A job is one drain, return or move. Name it by its id, which "ferry history" lists, or
by the rack, host or VM that it concerns. If only one job is under way, you can leave
the name out. A schedule must always be named. A rollout can be named in place of a job.`

func attachCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "attach [JOB]",
		Short: "Watch a drain, move or rollout that is under way",
		Long: `Attach shows a job's progress and then its outcome. It exits with the same code as
the command that started the job.` + namingJobs,
	}
	command := cmd.Flags().String("run", "", "for a rollout: "+runUsage)
	onRollout := func(ctx context.Context, c *console, rollout *ferryv1.Rollout) error {
		if *command != "" && rollout.Order.Command == "" {
			return badInput(fmt.Errorf("rollout %s was ordered without --run, so an operator may be at work on its racks", rollout.Order.Id))
		}
		whole, err := c.GetRollout(ctx, &ferryv1.GetRolloutRequest{Id: rollout.Order.Id})
		if err != nil {
			return err
		}
		return c.attend(ctx, cmd, whole.Rollout, *command)
	}
	return onJob(cmd, onRollout, func(ctx context.Context, c *console, job *ferryv1.Job) error {
		if *command != "" {
			return badInput(fmt.Errorf("--run is for a rollout, and %s is a job", job.Order.Id))
		}
		return c.follow(ctx, func(progress func(*ferryv1.Job)) (*ferryv1.Job, error) { return c.Attach(ctx, job.Order.Id, progress) })
	})
}

func pauseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pause [JOB]",
		Short: "Stop a drain or move from starting on more VMs, until it is resumed",
		Long: `Pause lets the VMs that are being copied finish their moves, and starts no more. It
does not pause any VM. The job's window does not wait: what has not moved by the
deadline stays where it is, unless you extend that. A schedule that is paused does
not begin. A paused rollout pauses its drains, closes no more racks and starts no
more commands.` + namingJobs,
	}
	return onJobs(cmd, steering(ferryv1.SteerPause), func(ctx context.Context, c *console, job *ferryv1.Job) error {
		return c.steer(ctx, &ferryv1.SteerJobRequest{Id: job.Order.Id, Paused: new(true)}, "paused")
	})
}

func resumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resume [JOB]",
		Short: "Continue a paused drain or move",
		Long: `Resume lets a paused job start moves again. It also confirms a job that Ferry has
paused because the store was restored or restarted.

A rollout that has stopped by itself goes on without its failed racks, which stay closed.` + namingJobs,
	}
	// --retry runs a command a second time. It is off because only the operator knows whether the first run has ended,
	// and whether another is harmless. Turn it on once both are so. See journal/rollout.md.
	retry := cmd.Flags().Bool("retry", false, "for a rollout: take its failed racks through again, and run their commands a second time")
	onRollout := func(ctx context.Context, c *console, rollout *ferryv1.Rollout) error {
		if *retry {
			return c.steerRollout(ctx, rollout, ferryv1.SteerRetry)
		}
		return c.steerRollout(ctx, rollout, ferryv1.SteerResume)
	}
	return onJobs(cmd, onRollout, func(ctx context.Context, c *console, job *ferryv1.Job) error {
		if *retry {
			return badInput(fmt.Errorf("--retry is for a rollout, and %s is a job", job.Order.Id))
		}
		return c.steer(ctx, &ferryv1.SteerJobRequest{Id: job.Order.Id, Paused: new(false)}, "resumed")
	})
}

func capCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cap [JOB] --bandwidth RATE",
		Short: "Change how much bandwidth a drain or move may use",
		Long: `Cap limits the bandwidth of all a job's moves together. The job's deadline and the
VMs' policies still apply, so a VM that cannot meet them under the new cap stays
where it is.` + namingJobs,
		Example: "  ferry cap r0 --bandwidth 5Gbit",
	}
	var rate fleet.Rate
	cmd.Flags().Var(rateValue(&rate), "bandwidth", "the new cap, such as 5Gbit; 0 removes the cap")
	cmd.MarkFlagRequired("bandwidth")
	return onJobs(cmd, nil, func(ctx context.Context, c *console, job *ferryv1.Job) error {
		done := "capped at " + rate.Bits()
		if rate == 0 {
			done = "uncapped"
		}
		return c.steer(ctx, &ferryv1.SteerJobRequest{Id: job.Order.Id, Bandwidth: new(float64(rate))}, done)
	})
}

func cancelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel [JOB]",
		Short: "Stop a drain or move; every VM keeps running",
		Long: `Cancel aborts the moves that are still copying, and waits for the job to end. VMs that
have already moved stay on their new hosts, and a drained rack stays cordoned. Run
"ferry undrain" to remove the cordon, and add --return to bring the VMs back.

If a move's source does not answer, the move may still finish before the job's
deadline. Cancel then names the move, and exits 1.

Cancelling a preparation or a schedule frees its copies, and moves nothing. A cancelled
rollout ends once its running commands have. If it has a command, it reopens the racks
whose command has not begun.` + namingJobs,
	}
	return onJobs(cmd, steering(ferryv1.SteerCancel), func(ctx context.Context, c *console, job *ferryv1.Job) error {
		if job.Over() {
			fmt.Fprintf(c.status, "job %s has already ended, so there is nothing to cancel; see ferry status\n", job.Order.Id)
		} else if _, err := c.SteerJob(ctx, &ferryv1.SteerJobRequest{Id: job.Order.Id, Cancel: true}); err != nil {
			return err
		}
		job, err := c.AwaitEnd(ctx, job.Order.Id)
		if err != nil {
			return err
		}
		if err := c.print(apiJSON{job}, func(w io.Writer) { show.Outcome(w, job) }); err != nil {
			return err
		}
		if slices.ContainsFunc(job.Moves, func(m *ferryv1.Task) bool { return m.State == ferryv1.Unknown }) {
			return exitError{code: exitFailed}
		}
		return nil
	})
}

func (c *console) steer(ctx context.Context, change *ferryv1.SteerJobRequest, done string) error {
	steered, err := c.SteerJob(ctx, change)
	if err != nil {
		return err
	}
	return c.showSteered(steered.Job, done)
}

func (c *console) showSteered(job *ferryv1.Job, done string) error {
	if job.Over() {
		return fmt.Errorf("job %s has already ended, with the outcome %s\n  try: ferry explain %[1]s", job.Order.Id, job.Outcome)
	}
	return c.print(apiJSON{job}, func(w io.Writer) {
		fmt.Fprintf(w, "%s: %s (job %s), with %s\n", done, show.Subject(job.Order), job.Order.Id, show.Tally(job))
		if job.Paused {
			fmt.Fprintf(w, "  its window still ends at %s\n", show.Date(job.Due))
		}
	})
}

// A rolloutVerb is what a verb does if its argument names a rollout. It is nil if the verb is only for jobs.
type rolloutVerb func(context.Context, *console, *ferryv1.Rollout) error

func steering(action string) rolloutVerb {
	return func(ctx context.Context, c *console, rollout *ferryv1.Rollout) error {
		return c.steerRollout(ctx, rollout, action)
	}
}

// onRolloutOr is asOperator for a verb that takes the name of a rollout or of a job.
func onRolloutOr(cmd *cobra.Command, onRollout rolloutVerb, otherwise func(context.Context, *console, []string) error) *cobra.Command {
	cmd.Args = cobra.MaximumNArgs(1)
	return asOperator(cmd, jobNames, func(ctx context.Context, c *console, args []string) error {
		if onRollout == nil {
			return otherwise(ctx, c, args)
		}
		switch rollout, err := c.findRollout(ctx, strings.Join(args, "")); {
		case err != nil:
			return err
		case rollout != nil:
			return onRollout(ctx, c, rollout)
		}
		return otherwise(ctx, c, args)
	})
}

// onJob has cmd call run with the job that its argument names.
func onJob(cmd *cobra.Command, onRollout rolloutVerb, run func(context.Context, *console, *ferryv1.Job) error) *cobra.Command {
	return onRolloutOr(cmd, onRollout, func(ctx context.Context, c *console, args []string) error {
		job, err := c.findJob(ctx, strings.Join(args, ""))
		if err != nil {
			return err
		}
		return run(ctx, c, job)
	})
}

// onJobs has cmd call run with each job that its argument names. If other drains of the same
// hosts are under way, it says so: they would move the VMs that this one no longer does.
func onJobs(cmd *cobra.Command, onRollout rolloutVerb, run func(context.Context, *console, *ferryv1.Job) error) *cobra.Command {
	return onRolloutOr(cmd, onRollout, func(ctx context.Context, c *console, args []string) error {
		name := strings.Join(args, "")
		drains, err := c.runningDrains(ctx)
		if err != nil {
			return err
		}
		ofPlace := slices.DeleteFunc(slices.Clone(drains), func(job *ferryv1.Job) bool { return !slices.Contains(job.Order.Places(), name) })
		if len(ofPlace) > 1 {
			return c.runOnEach(ctx, ofPlace, run)
		}
		job, err := c.findJobToSteer(ctx, name)
		if err != nil {
			return err
		}
		for _, other := range drains {
			samePlace := slices.ContainsFunc(other.Order.Places(), func(place string) bool { return slices.Contains(job.Order.Places(), place) })
			if samePlace && other.Order.Id != job.Order.Id && !job.Scheduled() {
				fmt.Fprintf(c.status, "warning: job %s also drains %s, and is not changed by this; name the place to reach both\n", other.Order.Id, show.Names(other.Order.Places()))
			}
		}
		return run(ctx, c, job)
	})
}

// runOnEach takes the drains of one place, newest first: a newer drain waits behind the older
// ones, and would take over from them. With --json it prints one job, the oldest.
func (c *console) runOnEach(ctx context.Context, drains []*ferryv1.Job, run func(context.Context, *console, *ferryv1.Job) error) error {
	var errs []error
	for i, job := range drains {
		each := *c
		if c.json && i < len(drains)-1 {
			each.out = io.Discard
		}
		err := run(ctx, &each, job)
		if unanswered, is := err.(*client.UnansweredError); is {
			err = explainUnanswered(ctx, unanswered)
		}
		errs = append(errs, plain(err)) // without its code: one job's refusal is not the command's
	}
	return errors.Join(errs...)
}

// runningDrains returns the drains whose moves have begun and not ended, newest first.
func (c *console) runningDrains(ctx context.Context) ([]*ferryv1.Job, error) {
	list, err := c.ListJobs(ctx, &ferryv1.ListJobsRequest{})
	return slices.DeleteFunc(list.GetJobs(), func(job *ferryv1.Job) bool {
		return job.Over() || job.Order.Drain == "" || job.Preparation != nil
	}), err
}

// findJobToSteer is findJob for a command that changes the job. A maintenance has the name of
// its first job, and that name then means whichever job serves it now.
func (c *console) findJobToSteer(ctx context.Context, name string) (*ferryv1.Job, error) {
	list, err := c.ListMaintenances(ctx, &ferryv1.ListMaintenancesRequest{})
	if err != nil {
		return nil, err
	}
	job, err := c.findJob(ctx, name)
	if errors.Is(err, errTwoMeanings) {
		return nil, err
	}
	for _, m := range list.Maintenances {
		if m.Name == name && m.Job != "" && (err != nil || job.Over()) {
			return c.findJob(ctx, m.Job)
		}
	}
	for _, m := range list.Maintenances {
		hasJob := m.Stage != "safe" && m.Stage != "partial"
		if hasJob && m.Place != name && slices.Contains(m.Hosts, name) && (err != nil || job.Over()) {
			return nil, badInput(fmt.Errorf("%s has no job of its own, but job %s concerns all of %s; name that job if you mean it\n  try: ferry status", name, m.Job, m.Place))
		}
	}
	// While a place is closed, its name means that maintenance, and never next week's.
	closedByAnother := func(m *ferryv1.Maintenance) bool { return m.Place == name && m.Held && m.Job != job.Order.Id }
	if job.Scheduled() && (name == "" || slices.ContainsFunc(list.Maintenances, closedByAnother)) {
		return nil, badInput(fmt.Errorf("no job is moving VMs there, and a schedule must be named by its id; job %s is to %s\n  try: ferry status", job.Order.Id, show.Subject(job.Order)))
	}
	return job, err
}

var errTwoMeanings = errors.New("could mean two jobs")

// findJob finds what the operator means by a name, or by none: the job with
// that id, or the one under way, or the one schedule, or else the newest. It never guesses between two.
func (c *console) findJob(ctx context.Context, name string) (*ferryv1.Job, error) {
	list, err := c.ListJobs(ctx, &ferryv1.ListJobsRequest{})
	if err != nil {
		return nil, err
	}
	concerns := func(job *ferryv1.Job) bool {
		return slices.Contains(job.Order.Places(), name) || slices.Contains(job.Order.Move, name)
	}
	// A rack, host or VM may have got its name after a job was given it as an id.
	namesake := slices.IndexFunc(list.Jobs, func(job *ferryv1.Job) bool { return !job.Over() && concerns(job) })
	var named, underWay []*ferryv1.Job
	for _, job := range list.Jobs {
		switch o := job.Order; {
		case o.Id == name && namesake < 0:
			return job, nil
		case o.Id == name && !job.Over():
			other := list.Jobs[namesake].Order
			return nil, badInput(fmt.Errorf("%q %w: the job with that id, which is to %s, or job %s, which is to %s\n  try: name the first by its rack, host or VM, or the second by its id",
				name, errTwoMeanings, show.Subject(o), other.Id, show.Subject(other)))
		case name == "" || concerns(job) || slices.Contains(job.Maintenances, name) && namesake < 0:
			named = append(named, job)
			if !job.Over() {
				underWay = append(underWay, job)
			}
		}
	}
	if begun := slices.DeleteFunc(slices.Clone(underWay), (*ferryv1.Job).Scheduled); len(begun) > 0 {
		underWay = begun
	}
	switch {
	case len(underWay) > 1:
		var table strings.Builder
		show.History(&table, underWay)
		return nil, badInput(fmt.Errorf("%d jobs are under way or scheduled; name one of them by its id\n%s", len(underWay), strings.TrimSpace(table.String())))
	case len(underWay) == 1:
		return underWay[0], nil
	case len(named) > 0:
		return named[0], nil
	case name == "":
		return nil, badInput(errors.New("nothing has been drained or moved yet"))
	}
	return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("no job has the id %q, or concerns a rack, host or VM of that name; see `ferry history`", name))
}
