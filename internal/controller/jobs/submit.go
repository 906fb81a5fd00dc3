package jobs

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// An id ends up in the ledger's keys.
var validID = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,62}$`)

// Submit plans an order, and returns its job once that is running or has been
// refused. If the order's id is known it returns that job, and starts nothing.
func (r *Runner) Submit(ctx context.Context, req *ferryv1.SubmitJobRequest, user string) (*ferryv1.Job, error) {
	order := proto.CloneOf(cmp.Or(req.Order, &ferryv1.Order{}))
	order.Id = cmp.Or(order.Id, strings.ToLower(rand.Text()[:8]))
	if err := check(order); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	j := newJob(order, user, time.Now())
	j.due = j.due.Add(-min(max(req.Waited.AsDuration(), 0), j.due.Sub(j.started)))
	if order.DryRun {
		if err := r.admit(j); err != nil {
			return nil, err
		}
		return j.describe(j.tasks), nil
	}

	r.mu.Lock()
	known := cmp.Or(r.known[order.Id], j)
	r.known[order.Id] = known
	r.mu.Unlock()
	if !sameGoal(known.order, order) {
		return nil, connect.NewError(connect.CodeAlreadyExists, fmt.Errorf("job %s was ordered to do something else; choose another id, or see `ferry explain %[1]s`", order.Id))
	}
	if known == j {
		err := r.admit(j)
		if err != nil {
			r.update(func() { delete(r.known, order.Id) })
		}
		close(j.admitted)
		if err != nil {
			return nil, err
		}
	}
	select {
	case <-known.admitted:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if job, err := r.Get(order.Id); err == nil {
		return job, nil
	}
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("another request with the same id has just failed; ask again"))
}

// sameGoal reports whether two orders ask for the same VMs in the same places.
func sameGoal(a, b *ferryv1.Order) bool {
	return a.Drain == b.Drain && a.To == b.To && a.ReturnTo == b.ReturnTo && slices.Equal(a.Move, b.Move) && slices.Equal(a.Then, b.Then)
}

func check(order *ferryv1.Order) error {
	goals := 0
	for _, named := range []bool{order.Drain != "", len(order.Move) > 0, order.ReturnTo != ""} {
		if named {
			goals++
		}
	}
	switch {
	case !validID.MatchString(order.Id):
		return fmt.Errorf("%q is not an id for a job; use up to 63 letters, digits, dots, dashes and underscores", order.Id)
	case goals != 1:
		return errors.New("name one of: a rack or host to drain, VMs to move, or a rack or host to return VMs to")
	case len(order.Move) == 0 && order.To != "":
		return errors.New("only a move takes `to`; leave it out, and cordon the hosts that should not be used")
	case len(order.Then) > 0 && (order.Drain == "" || slices.Contains(order.Then, "")):
		return errors.New("`then` names the racks or hosts to drain after the first")
	case order.Deadline.AsDuration() < 0 || order.Deadline.AsDuration() >= fleet.Forever:
		return fmt.Errorf("the deadline is %v; give it a time such as 20m", order.Deadline.AsDuration())
	}
	return checkCap(order.Bandwidth)
}

// admit plans a job, and starts it unless it is refused or a dry run. It goes on
// if the client leaves.
func (r *Runner) admit(j *job) error {
	if r.fleet.Sync(r.term) != nil {
		return errDeposed
	}
	// The plan is made on a draft, which no watcher can see half done.
	draft := newJob(j.order, j.user, j.started)
	draft.due = j.due
	if err := r.resolve(draft); err != nil {
		return err
	}
	trial := r.weigh(draft)
	defer r.admitting.Unlock() // which weigh has locked
	if r.term.Err() != nil {
		return errDeposed // and the verdict may not be firm
	}

	outcome := ""
	switch {
	case trial.refused(draft):
		outcome = ferryv1.Refused
	case j.order.DryRun:
		outcome = ferryv1.Planned
	}
	r.mu.Lock()
	j.take(draft, trial, outcome)
	if j.order.DryRun {
		r.mu.Unlock()
		return nil
	}
	durable := r.journal.saveJob(j)
	r.mu.Unlock()
	slog.Info("a job has been planned", "job", j.id(), "user", j.user, "order", j.order, "vms", len(draft.tasks), "estimate", trial.Estimate, "blockers", len(trial.Blockers), "refused", outcome != "")
	if outcome != "" {
		return nil
	}

	select {
	case <-durable:
	case <-r.term.Done():
		return errDeposed
	}
	r.update(func() {
		for i, t := range trial.booked {
			t.Follow(trial.clones[i])
		}
		r.running = append(r.running, j)
		for host := range r.slow {
			r.reconsider(host)
		}
	})
	return nil
}

// resolve gives a job a task for each VM that its order names.
func (r *Runner) resolve(j *job) error {
	for _, place := range append([]string{j.order.Drain, j.order.To, j.order.ReturnTo}, j.order.Then...) {
		if place != "" && len(r.fleet.Hosts(place)) == 0 {
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("no host or rack is named %q; see `ferry host list`", place))
		}
	}
	if j.order.ReturnTo != "" {
		r.recall(j)
	}
	if j.drains() {
		j.gather(snapshot{Snapshot: r.fleet.Snapshot(nil, []string{j.order.Drain})})
		return nil
	}
	for _, name := range j.order.Move {
		var vms []fleet.VM
		if vm, exists := r.fleet.VM(name); exists {
			vms = append(vms, vm)
		} else if name != "" {
			vms = r.fleet.VMs(func(vm fleet.VM) bool { return vm.Group == name })
		}
		if len(vms) == 0 {
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("no VM or group is named %q; see `ferry vm list`", name))
		}
		for _, vm := range slices.DeleteFunc(vms, func(vm fleet.VM) bool { return j.byVM[vm.Name] != nil }) {
			j.add(vm.Spec, vm.Host)
		}
	}
	return nil
}
