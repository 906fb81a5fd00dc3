package lab

import (
	"context"
	"time"

	"github.com/tallowmere/ferry/internal/controller/page"
	"github.com/tallowmere/ferry/internal/lab/faults"
	"github.com/tallowmere/ferry/internal/lab/fit"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/recorder"
	"github.com/tallowmere/ferry/internal/lab/steps"
	"github.com/tallowmere/ferry/internal/lab/testbed"
	"github.com/tallowmere/ferry/internal/lab/traffic"
	"github.com/tallowmere/ferry/internal/lab/winddown"
	"github.com/tallowmere/ferry/internal/system/priority"
)

// play boots the fleet, plays the scenario under its traffic, and completes the
// record, with those of any other machines inside it.
func play(ctx context.Context, bed *testbed.Testbed, pagePath string) error {
	if err := bed.Boot(ctx); err != nil {
		return err
	}
	evidence := recorder.New(bed)
	injector := faults.New(bed, evidence.Log)
	setup, err := evidence.Begin(ctx, injector.AtPhase)
	if err != nil {
		return err
	}
	bed.LimitSplitUplinks(ctx)
	if err := injector.Prepare(ctx); err != nil {
		return err
	}
	var clients []*testbed.Port
	if !bed.Scenario.Fleet.Modelled {
		fit.Warm(ctx, bed.Scenario)
		if clients, err = bed.StartClients(ctx, traffic.Plan(setup, bed.ProbeHosts)); err != nil {
			return err
		}
		// Until the lab has told the probers that a move began, they probe its VM only
		// every 10ms, and those gaps would count as the move's silence.
		priority.SetLowLatency()
		bed.Progress.Printf("every VM answers its clients")
	}

	if err := bed.UseStorage(ctx); err != nil {
		return err
	}

	span := record.Span{Start: time.Now()}
	stepping, stepsEnded := context.WithCancel(ctx)
	injector.Start(ctx, stepping, span.Start)
	steps.Player{Bed: bed, Recorder: evidence, Faults: injector}.Play(ctx, span.Start)
	stepsEnded()
	injector.Wait()

	leaks, err := winddown.Run{Bed: bed, Recorder: evidence, Faults: injector, Clients: clients}.Wait(ctx)
	if err != nil {
		return err
	}
	span.End = time.Now()
	if err := evidence.End(ctx, span, leaks); err != nil {
		return err
	}
	if injector.LeaderPossible() {
		savePage(ctx, bed, pagePath)
	}
	return bed.CollectRecords()
}

// savePage keeps the controller's pictures of the run. They are no part of the
// record, so a failure is only printed.
func savePage(ctx context.Context, bed *testbed.Testbed, path string) {
	ctx, cancel := context.WithTimeout(ctx, savePageTimeout)
	defer cancel()
	if err := page.Save(ctx, bed.API, path); err != nil {
		bed.Progress.Printf("no page was saved: %v", err)
	} else {
		bed.Progress.Printf("the run is drawn in %s", path)
	}
}
