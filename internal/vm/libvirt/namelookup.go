package libvirt

import (
	"context"
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file measures what a destination's libvirt does between a move's commit and its guest's resume.
//
// libvirt looks its host's name up before it starts the guest's CPUs, unless the name has a dot. No call
// avoids that, and a committed move cannot be called off. See journal/bugs/bug-1208-a-lookup-in-the-pause.md.

const (
	// lookupShare is the share of max_silence that the lookup may take. The pause before the commit may take half.
	lookupShare = 0.4

	// A lookup that outlasts lookupPatience is taken to need resolverLimit: glibc tries three servers twice, for 5 s each.
	lookupPatience, resolverLimit = 2500 * time.Millisecond, 30 * time.Second

	// A lookup is timed up to lookupTries times within lookupTrial, until one takes less than promptLookup.
	// Such a lookup is never refused, since a busy host can take that long to read /etc/hosts.
	lookupTries, lookupTrial, promptLookup = 5, 2 * lookupPatience, 10 * time.Millisecond
)

// A NameLookup is how long libvirt takes to look its host's name up.
type NameLookup time.Duration

// TimeNameLookup returns the best of a few tries, so that a busy host is not taken for a slow name server.
func (d Daemon) TimeNameLookup(ctx context.Context) (NameLookup, error) {
	best, began := resolverLimit, time.Now()
	for try := 0; try < lookupTries && best > promptLookup && time.Since(began) < lookupTrial; try++ {
		took, err := d.timeOneLookup(ctx)
		if err != nil {
			return 0, err
		}
		best = min(best, took)
	}
	return NameLookup(best), nil
}

// timeOneLookup leaves out the time that any call takes.
func (d Daemon) timeOneLookup(ctx context.Context) (time.Duration, error) {
	calling, hangUp := context.WithCancel(ctx)
	defer hangUp()
	c, err := d.Dial(calling)
	if err != nil {
		return 0, err
	}
	began := time.Now()
	if _, err := c.ConnectGetLibVersion(); err != nil {
		return 0, err
	}
	anyCall, impatient := time.Since(began), time.AfterFunc(lookupPatience, hangUp)
	_, err = c.ConnectGetHostname()
	if !impatient.Stop() {
		return resolverLimit, ctx.Err()
	}
	return max(time.Since(began)-2*anyCall, 0), err
}

// Check fails if the lookup would keep a guest silent for longer than its policy allows.
func (l NameLookup) Check(policy fleet.Policy) error {
	took := time.Duration(l)
	if took <= promptLookup || float64(took) <= lookupShare*float64(policy.MaxSilence) {
		return nil
	}
	how := fmt.Sprintf("takes %v", took.Round(time.Millisecond))
	if took == resolverLimit {
		how = fmt.Sprintf("takes over %v", lookupPatience)
	}
	return fmt.Errorf("its libvirt %s to look up the host's own name, and would do that while the guest is paused, "+
		"whose max_silence is %v; add that name to its /etc/hosts", how, policy.MaxSilence)
}

// CheckNameLookup times the lookup once for all the domains of a reception.
func (r *Reception) CheckNameLookup(c *Conn, policy fleet.Policy) error {
	if r.lookup == nil {
		ctx, cancel := context.WithTimeout(c.socket.open, CallTimeout)
		defer cancel()
		lookup, err := c.daemon.TimeNameLookup(ctx)
		if err != nil {
			return fmt.Errorf("time libvirt's lookup of the host's name: %w", err)
		}
		r.lookup = &lookup
	}
	return r.lookup.Check(policy)
}
