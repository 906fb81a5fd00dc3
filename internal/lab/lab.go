// Package lab runs a whole fleet on one machine or several, and plays a scenario on it.
//
// Every node is the real daemon, a process in a network namespace of its own,
// and the lab drives them through the API that an operator uses. It records
// what it does and sees, and leaves nothing running however it ends. Whether
// the promises held is left to package judge, which sees only the record.
//
// This file starts the lab's sandbox. Inside that, run.go has a run from top to
// bottom, and calls the packages below this one in the order in which to read them:
// layout, testbed (which stands on machine), recorder, faults, steps and winddown.
package lab

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/tallowmere/ferry/internal/install/doctor"
	"github.com/tallowmere/ferry/internal/lab/drive"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/lab/machine"
	"github.com/tallowmere/ferry/internal/lab/multimachine"
	"github.com/tallowmere/ferry/internal/lab/progress"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/testbed"
	"github.com/tallowmere/ferry/internal/lab/topology"
)

// InsideVerb is the hidden verb that must call Inside.
const InsideVerb = "lab-inside"

// A Config says which lab to start, and where.
type Config struct {
	Dir            string             // for its disks and logs; one lab at a time can use it
	Scenario       *scenario.Scenario // as it is to be played: scaled, and with its Seed
	Record         string             // where a run writes its record; empty for a lab that only stays up
	Page           string             // where a run saves the controller's web page; empty for the usual place
	IsolatedGuests bool               // see linux.Image
	TinyGuests     bool               // see linux.BuildTiny
	GuestCPUs      int                // see linux.Image
	WatchDelays    bool               // see delays.Watch
	WatchCores     bool               // see delays.WatchCores
	Launchers      map[string]string  // see layout.Config
	Quiet          bool               // show no progress

	// Peers are the machines of a run that is spread over several, and Part is
	// this one's place among them.
	Peers []netip.Addr
	Part  int

	// ServiceMachines is how many of the first Peers run none of the racks' hosts.
	// Zero leaves the choice to the layout.
	ServiceMachines int
}

func (c Config) layout() *layout.Layout {
	return layout.New(layout.Config{Dir: c.Dir, Scenario: c.Scenario, Record: c.Record, IsolatedGuests: c.IsolatedGuests, TinyGuests: c.TinyGuests, GuestCPUs: c.GuestCPUs, WatchDelays: c.WatchDelays, WatchCores: c.WatchCores, Launchers: c.Launchers, Peers: c.Peers, Part: c.Part, ServiceMachines: c.ServiceMachines})
}

// An UnfitError says why nothing was started.
type UnfitError struct{ error }

func (e UnfitError) Unwrap() error { return e.error }

// Run starts the scenario's fleet, plays its steps and faults, and removes the
// fleet again. It leaves the record in c.Record.
func Run(ctx context.Context, c Config) error {
	claim, err := prepare(c)
	if err != nil {
		return err
	}
	defer claim.Close()
	_, err = start(ctx, c)
	return cmp.Or(err, remove(c.Dir, layout.NodesDir))
}

// Up starts the scenario's fleet and VMs, and returns when they are ready. They
// run until Down, and the operator's commands find them by themselves.
func Up(ctx context.Context, c Config) error {
	claim, err := prepare(c)
	if err != nil {
		return err
	}
	defer claim.Close()
	box, err := start(ctx, c)
	if err != nil {
		return errors.Join(err, remove(c.Dir, layout.NodesDir))
	}
	operator := c.layout().OperatorConfig()
	operator.Netns, operator.Lab = box.Netns(), true
	return operator.Write(c.Dir)
}

// Down ends the lab in dir, if there is one, and removes its files.
func Down(dir string) (wasUp bool, err error) {
	box, err := sandbox.Find(dir)
	if box != nil {
		err = box.End()
	}
	if err != nil || !used(dir) {
		return false, err
	}
	if err := cmp.Or(remove(dir, labFiles...), remove(dir, sandbox.LockFile)); err != nil {
		return false, err
	}
	_ = os.Remove(dir) // unless the user keeps something else there
	return box != nil, nil
}

// prepare refuses what cannot work, and clears what an earlier lab has left.
func prepare(c Config) (claim io.Closer, err error) {
	if (c.Scenario.Fleet.Modelled || c.Scenario.HasDomains()) && len(c.Peers) > 1 {
		return nil, UnfitError{errors.New("a scenario with modelled hosts or libvirt's domains runs on one machine; leave out --peers")}
	}
	if c.Scenario.Fleet.StorageLink > 0 && len(c.Peers) > 1 {
		return nil, UnfitError{errors.New("a scenario with a storage_link runs on one machine; leave out --peers")}
	}
	if c.Scenario.Fleet.Drives {
		if c.Scenario.LocalDiskBytes() > 0 && len(c.Peers) > 1 {
			return nil, UnfitError{errors.New("a scenario with local disks runs on one machine; leave out --peers")}
		}
		err = drive.Check()
	}
	if err := cmp.Or(err, doctor.Fit(), checkGuests(c.Scenario), c.layout().Needs().AwaitRoom()); err != nil {
		return nil, UnfitError{err}
	}
	if claim, err = claimDir(c.Dir); err != nil {
		return nil, UnfitError{err}
	}
	if err := cmp.Or(remove(c.Dir, labFiles...), checkRecordDir(c.Record)); err != nil {
		claim.Close()
		return nil, err
	}
	return claim, nil
}

// checkGuests says why the scenario's Linux guests could not boot here.
func checkGuests(s *scenario.Scenario) error {
	if !s.HasLinuxGuests() {
		return nil
	}
	for _, g := range s.Groups {
		if g.Hypervisor.Abilities().Machine && g.Memory < linux.MinMemory {
			return fmt.Errorf("group %s has %v of memory, and Linux under QEMU needs %v", g.Name, g.Memory, linux.MinMemory)
		}
	}
	if _, err := exec.LookPath("bindfs"); err != nil && s.SharesDomainsDisks() {
		return fmt.Errorf("cannot share a domain's disk: %w\n  try: apt-get install bindfs", err)
	}
	if s.HasDomains() {
		return cmp.Or(linux.Check(), libvirtd.Check())
	}
	return linux.Check()
}

func start(ctx context.Context, c Config) (*sandbox.Sandbox, error) {
	config, err := json.Marshal(c)
	if err != nil {
		return nil, err
	}
	return sandbox.Start(ctx, []string{InsideVerb, c.Dir}, bytes.NewReader(config))
}

// Inside is the lab itself, within the sandbox that Run or Up has made for dir.
// It takes nothing down when it returns: the sandbox does.
func Inside(ctx context.Context, dir string) error {
	box, err := sandbox.Enter(dir)
	if err != nil {
		return UnfitError{err}
	}
	var c Config
	if err := json.NewDecoder(os.Stdin).Decode(&c); err != nil {
		return fmt.Errorf("read the lab's configuration: %w", err)
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var outside *topology.Namespace
	if len(c.Peers) > 1 {
		if outside, err = box.Outside(); err != nil {
			return err
		}
	}
	plan, printer := c.layout(), progress.New(c.Quiet)
	if c.Scenario.Fleet.Modelled {
		printer.Label = "(modelled) "
	}
	local, err := machine.NewLocal(plan, outside, fail)
	if err != nil {
		return err
	}
	if c.Part > 0 {
		return multimachine.Follow(ctx, plan, local, printer, fail)
	}
	bed := &testbed.Testbed{Layout: plan, Local: local, Progress: printer, Fail: fail}
	if c.Record != "" {
		err = play(ctx, bed, cmp.Or(c.Page, filepath.Join(c.Dir, pageFile)))
	} else {
		err = stayUp(ctx, bed, box)
	}
	printer.Clear()
	return cmp.Or(context.Cause(ctx), err)
}
