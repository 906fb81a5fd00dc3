package steps

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tallowmere/ferry/api/client"
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/testbed"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// rollout orders a rollout whose command cuts each rack's power for a while.
func (p Player) rollout(ctx context.Context, played *record.Step, step scenario.Step) error {
	submitted, err := p.Bed.API.SubmitRollout(ctx, &ferryv1.SubmitRolloutRequest{Order: &ferryv1.RolloutOrder{
		Id: client.NewJobID(), Racks: step.Places(), AtOnce: int32(step.AtOnce), Stripe: int32(step.Stripe), Deadline: durationpb.New(step.Deadline),
		Command: "ferry lab power cycle $FERRY_RACK --for " + step.Reboot.String(), HardReset: true,
	}})
	if err != nil {
		return err
	}
	rollout := submitted.Rollout
	played.Estimate = rollout.Estimate.AsDuration() + time.Duration(rollout.Waves())*step.Reboot
	if !rollout.Over() {
		if rollout, err = p.attend(ctx, played, step, rollout); err != nil {
			return err
		}
	}
	var words strings.Builder
	show.Rollout(&words, rollout)
	p.Bed.Progress.Printf("%s", strings.TrimSpace(words.String()))

	for _, rack := range rollout.RacksIn(ferryv1.RackDone) {
		played.Done = append(played.Done, record.DoneRack{Place: rack.Name, Closed: rack.Began.AsTime(), Reopened: rack.Since.AsTime()})
	}
	if len(played.Done) < len(rollout.Racks) {
		played.Outcome, played.Reason = scenario.Partial, strings.TrimSpace(words.String())
	}
	if rollout.Stage == ferryv1.Refused {
		played.Outcome = scenario.Refused
	}
	return nil
}

// attend follows a rollout to its end.
func (p Player) attend(ctx context.Context, played *record.Step, step scenario.Step, rollout *ferryv1.Rollout) (_ *ferryv1.Rollout, err error) {
	var (
		mu      sync.Mutex
		news    strings.Builder
		started sync.Map // has each rack whose command has been
	)
	// After a mere power cut, the rollout must go on by itself.
	mayLoseWrites := slices.ContainsFunc(p.Bed.Scenario.Faults, func(f scenario.Fault) bool { return f.Do == scenario.Wipe || f.Do == scenario.Rewind })
	meter := show.NewRolloutMeter(&news)
	attendant := client.Attendant{API: p.Bed.API}
	attendant.Run = func(rack, _ string, _ []string) error {
		started.Store(rack, true)
		reboot, err := p.reboot(ctx, rack, step.Reboot)
		mu.Lock()
		defer mu.Unlock()
		played.Reboots = append(played.Reboots, reboot)
		return err
	}
	attendant.Progress = func(now *ferryv1.Rollout) {
		meter.Update(now)
		for line := range strings.Lines(news.String()) {
			p.Bed.Progress.Printf("%s", strings.TrimSpace(line[len(time.TimeOnly):]))
		}
		news.Reset()
		if action := operatorsAnswer(now, &started); action != "" && (!now.PausedByStore || mayLoseWrites) {
			// If this fails, the rollout is in the same stage when it is next seen.
			_, _ = p.Bed.API.SteerRollout(ctx, &ferryv1.SteerRolloutRequest{Id: now.Order.Id, Action: action})
		}
	}
	for err == nil && !rollout.Over() {
		rollout, err = attendant.Attend(ctx, rollout)
	}
	return rollout, err
}

// operatorsAnswer is how an operator who is watching would steer the rollout, if at all. After the store has begun
// again, that is to resume it, and to retry the racks whose command has never run. One that has stopped is cancelled.
func operatorsAnswer(rollout *ferryv1.Rollout, started *sync.Map) (action string) {
	failed := rollout.RacksIn(ferryv1.RackFailed)
	hasRun := func(rack *ferryv1.RolloutRack) bool {
		_, found := started.Load(rack.Name)
		return found
	}
	switch {
	case rollout.Stage == ferryv1.RolloutPaused:
		return ferryv1.SteerResume
	case len(failed) > 0 && !slices.ContainsFunc(failed, hasRun) && !rollout.Over():
		return ferryv1.SteerRetry
	case rollout.Stage == ferryv1.RolloutStopped:
		return ferryv1.SteerCancel
	}
	return ""
}

// reboot cuts the power of a whole place, as a rack's power strip would, and restores it.
func (p Player) reboot(ctx context.Context, place string, dark time.Duration) (reboot record.Reboot, err error) {
	reboot.Place = place
	if err := p.cutPower(ctx, place, &reboot.Off); err != nil {
		return reboot, err
	}
	wait.For(ctx, dark-time.Since(reboot.Off))
	reboot.On = time.Now()
	hosts := p.hostsOf(place)
	err = wait.Each(hosts, func(host *testbed.Node) error { return host.SetPower(true) })
	booting, cancel := context.WithTimeout(ctx, bootTimeout)
	defer cancel()
	wait.Do(hosts, func(host *testbed.Node) {
		if host.Serving() {
			_ = host.AwaitHealth(booting) // a fault may keep it away, which is for the rollout to find
		}
	})
	reboot.Back = time.Now()
	return reboot, err
}
