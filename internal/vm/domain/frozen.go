package domain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file keeps a move from leaving a guest's file systems frozen.
//
// A backup freezes and thaws them in two calls, and libvirt holds no job in between. So the source
// asks the guest's agent, and gives way. But that agent is the tenant's, and a freeze can follow the
// last question. So the source gives way only for a while, and the destination thaws what arrives frozen.

// A freezeWait is how long the moves of one domain have given way.
type freezeWait struct {
	mu     sync.Mutex
	since  time.Time // when they first did
	asked  time.Time // when a move last asked whether it may go on
	silent time.Time // when the agent last gave no answer
}

// mustAsk reports whether a frozen guest would still hold a move up. A thaw does not renew the
// guest's time, or one that freezes again and again would never move. A long rest between attempts does.
func (w *freezeWait) mustAsk(newAttempt bool, now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if newAttempt && now.Sub(w.asked) > freezeForgotten {
		w.since = time.Time{}
	}
	w.asked = now
	return now.Sub(w.silent) > silentAgentRest && (w.since.IsZero() || now.Sub(w.since) < freezePatience)
}

// note takes the agent's answer, and reports whether the move gives way.
func (w *freezeWait) note(frozen bool, err error, now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case errors.Is(err, libvirt.ErrSilentAgent):
		w.silent = now
		return false
	case !frozen && err == nil:
		return false
	case w.since.IsZero(): // an error may mean that the agent is busy freezing
		w.since = now
	}
	return true
}

// checkNotFrozen fails while a backup has the guest's file systems frozen. The attempt must then end,
// since libvirt's job would keep the backup from taking its snapshot.
func (c *Copy) checkNotFrozen(ctx context.Context, newAttempt bool) error {
	if !c.config.Daemon.RunsGuestAgent(c.spec.Name) || !c.freeze.mustAsk(newAttempt, time.Now()) {
		return nil
	}
	asking, hangUp := context.WithTimeout(ctx, guestAgentTimeout)
	defer hangUp()
	daemon, err := c.config.Daemon.Dial(asking)
	if err != nil {
		return err
	}
	frozen, err := daemon.IsFrozen(c.handle())
	if ctx.Err() != nil || !c.freeze.note(frozen, err, time.Now()) {
		return ctx.Err()
	}
	return fmt.Errorf("%s for %s: its guest's file systems are frozen, or being frozen; a move waits up to %v for `virsh domfsthaw %[2]s`",
		trace.BusyWithJob, c.spec.Name, freezePatience)
}

// thawOnArrival thaws a guest that has come here frozen. The backup's own thaw fails on the old
// host, so the backup knows that it was cut short. A guest that has come paused is asked once it runs.
func (c *Copy) thawOnArrival() {
	var doubtedAt time.Time
	ask := func(daemon *libvirt.Conn, domain virt.Domain) error {
		return c.thawIfFrozen(daemon, domain, &doubtedAt)
	}
	for until := time.Now().Add(thawTimeout); time.Now().Before(until) || time.Since(doubtedAt) < freezePatience+thawTimeout; {
		if suspended, _ := c.Suspended(); suspended {
			until = time.Now().Add(thawTimeout)
		} else if c.config.Daemon.RunsGuestAgent(c.spec.Name) && c.config.withDaemon(c.ctx, c.spec, ask) == nil {
			return
		}
		if !wait.For(c.ctx, tendInterval) {
			return
		}
	}
}

// thawIfFrozen fails unless the guest runs, and no longer has a freeze of its last host's. A frozen guest
// refuses another freeze, so one that has succeeded here shows that it has none.
//
// With a way round the door, nothing shows on which host a freeze was made. It then gets a backup's time to end, from doubtedAt.
func (c *Copy) thawIfFrozen(daemon *libvirt.Conn, domain virt.Domain, doubtedAt *time.Time) error {
	if status, err := daemon.Status(domain); err != nil || status != libvirt.Running {
		return cmp.Or(err, errors.New("the guest does not run yet"))
	}
	lift, err := c.config.Daemon.Door().BarChanges(c.spec.Domain.UUID) // such as a freeze, or a snapshot that makes its own
	if err != nil {
		return err
	}
	defer lift()
	if c.config.Daemon.WasFrozenHere(markerOf(c.spec)) {
		return nil
	}
	frozen, err := daemon.IsFrozen(domain)
	if frozen && doubtedAt.IsZero() && c.config.Daemon.Gap() != "" {
		*doubtedAt = time.Now()
	}
	if frozen && time.Since(*doubtedAt) < freezePatience {
		return errors.New("a backup may have frozen the guest here")
	}
	if frozen {
		_, err = daemon.DomainFsthaw(domain, nil, 0)
		slog.Warn("a guest has arrived with frozen file systems, and is thawed; repeat its backup", "vm", domain.Name, "error", err)
	}
	return err
}
