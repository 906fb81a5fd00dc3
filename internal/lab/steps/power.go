package steps

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/testbed"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// powerOff turns a rack or a host off, if Ferry says that this is safe.
func (p Player) powerOff(ctx context.Context, played *record.Step, step scenario.Step) error {
	check, err := p.Bed.API.CheckPowerOff(ctx, &ferryv1.CheckPowerOffRequest{Target: step.Subject, Wait: durationpb.New(min(step.Deadline, safeTimeout))})
	if err != nil {
		return err
	}
	if !check.Safe {
		var words strings.Builder
		show.PowerOff(&words, step.Subject, check)
		return connect.NewError(connect.CodeFailedPrecondition, errors.New(strings.TrimSpace(words.String())))
	}
	if err := p.cutPower(ctx, step.Subject, &played.PoweredOff); err != nil {
		return err
	}
	return p.markDown(ctx, []string{step.Subject}, true)
}

// cutPower turns off a host, or a rack with its switch, and notes when it began to.
func (p Player) cutPower(ctx context.Context, place string, began *time.Time) error {
	hosts := p.hostsOf(place)
	p.Recorder.LogStatus(ctx, hosts)
	*began = time.Now()
	if err := wait.Each(hosts, func(host *testbed.Node) error { return host.SetPower(false) }); err != nil || !scenario.IsRack(place) {
		return err
	}
	return p.Bed.PowerOffSwitch(place)
}

// undrain turns a rack or a host on, if it is off, and opens it to VMs again. A
// return is asked for once the hosts are up.
func (p Player) undrain(ctx context.Context, played *record.Step, step scenario.Step) error {
	err := wait.Each(p.hostsOf(step.Subject), func(host *testbed.Node) error {
		if err := host.SetPower(true); err != nil || !host.Serving() {
			return err
		}
		return host.AwaitHealth(ctx)
	})
	if err != nil {
		return err
	}
	for _, host := range p.drainedHostByHost(step.Subject, played.Index) {
		if _, err := p.Bed.API.Undrain(ctx, &ferryv1.UndrainRequest{Place: host}); err != nil {
			return err
		}
	}
	if step.Return {
		played.Opens = time.Now()
		return p.runJob(ctx, played, step, &ferryv1.Order{ReturnTo: step.Subject})
	}
	if _, err := p.Bed.API.Undrain(ctx, &ferryv1.UndrainRequest{Place: step.Subject}); err != nil {
		return err
	}
	return p.markDown(ctx, []string{step.Subject}, false) // a host may have been off without a maintenance
}

// drainedHostByHost names the hosts of a rack that the steps before this one have drained by their own names,
// unless one has drained the rack. Each of those hosts has its own maintenance, and the rack has none.
func (p Player) drainedHostByHost(rack string, index int) (hosts []string) {
	for _, earlier := range p.Bed.Scenario.Steps[:index] {
		for _, place := range earlier.Places() {
			if earlier.Verb == scenario.Drain && scenario.RackOf(place) == rack {
				hosts = append(hosts, place)
			}
		}
	}
	if slices.Contains(hosts, rack) {
		return nil
	}
	return hosts
}

func (p Player) hostsOf(place string) []*testbed.Node {
	return p.Bed.Nodes(p.Bed.Scenario.Fleet.Hosts(place)...)
}

func (p Player) markDown(ctx context.Context, places []string, down bool) error {
	_, err := p.Bed.API.MarkHosts(ctx, &ferryv1.MarkHostsRequest{Targets: places, Down: &down})
	return err
}
