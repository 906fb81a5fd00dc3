// Package lab runs a whole fleet on one machine, and plays a scenario on it.
//
// Every node is the real daemon, a process in a network namespace of its own,
// and the lab drives them through the API that an operator uses. It records
// what it does and sees, and leaves nothing running however it ends. Whether
// the promises held is left to package judge, which sees only the record.
//
// A run reads in this order: lab.go and dir.go (outside the sandbox),
// then layout.go, boot.go and tenants.go (the fleet), play.go, steps.go and
// faults.go (the scenario), and calm.go. What a run on several machines adds is
// in deal.go, lead.go, follow.go and uplinks.go.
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

	"github.com/tallowmere/ferry/internal/install/doctor"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/scenario"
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
	Quiet          bool               // show no progress

	// Peers are the machines of a run that is spread over several, and Part is
	// this one's place among them.
	Peers []netip.Addr
	Part  int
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
	return cmp.Or(err, remove(c.Dir, nodesDir))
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
		return errors.Join(err, remove(c.Dir, nodesDir))
	}
	operator := layOut(c).operatorConfig(c.Dir)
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
	os.Remove(dir) // unless the user keeps something else there
	return box != nil, nil
}

// prepare refuses what cannot work, and clears what an earlier lab has left.
func prepare(c Config) (claim io.Closer, err error) {
	if err := cmp.Or(doctor.Fit(), checkGuests(c.Scenario), c.needs().AwaitRoom()); err != nil {
		return nil, UnfitError{err}
	}
	if claim, err = claimDir(c.Dir); err != nil {
		return nil, UnfitError{err}
	}
	if err := remove(c.Dir, labFiles...); err != nil {
		claim.Close()
		return nil, err
	}
	return claim, nil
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
	l, err := newLab(c, fail)
	if err != nil {
		return err
	}
	if len(c.Peers) > 1 {
		if l.outside, err = box.Outside(); err != nil {
			return err
		}
	}
	if c.Part > 0 {
		return l.follow(ctx)
	}
	if c.Record != "" {
		err = l.run(ctx)
	} else {
		err = l.stayUp(ctx, box)
	}
	l.progress.clear()
	return cmp.Or(context.Cause(ctx), err)
}
