package modelled

import (
	"context"
	"time"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/agent/source"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/keeper"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

// A heldCopy is one agent's handle to a copy. keeper.Copy describes the methods.
type heldCopy struct {
	keepers agentsKeepers
	*vmCopy
}

var _ source.ModelledVM = heldCopy{}

// do calls change under the keepers' lock, unless the agent or the copy has ended.
func (c heldCopy) do(change func() error) error {
	defer c.keepers.mu.Unlock()
	if !c.keepers.enter() || c.gate == "" {
		return keeper.ErrGone
	}
	c.resumeIfOverdue()
	return change()
}

func (c *vmCopy) resumeIfOverdue() {
	if c.gate == fleet.Paused && !time.Now().Before(c.watchdog) {
		c.setGate(fleet.Running)
	}
}

func (c heldCopy) State() (gate fleet.Gate, label []byte, err error) {
	err = c.do(func() error { gate, label = c.gate, c.label; return nil })
	return gate, label, err
}

func (c heldCopy) Relabel(label []byte) error {
	return c.do(func() error { c.label = label; return nil })
}

func (c heldCopy) PausePrepared(watchdog time.Duration) error {
	return c.do(func() error {
		c.setGate(fleet.Paused)
		c.writer.throttle(0, 0)
		c.watchdog = time.Now().Add(watchdog)
		time.AfterFunc(watchdog, func() {
			c.keepers.mu.Lock()
			defer c.keepers.mu.Unlock()
			c.resumeIfOverdue()
		})
		return nil
	})
}

func (c heldCopy) Release(label []byte) error {
	return c.do(func() error {
		if c.gate != fleet.Paused {
			return keeper.ErrNotPaused
		}
		c.setGate(fleet.Released)
		c.label = label
		c.keepers.releases = append(c.keepers.releases, witness.Release{VM: c.spec.Name, At: time.Now()})
		return nil
	})
}

func (c heldCopy) Resume(label []byte) error {
	return c.do(func() error {
		c.setGate(fleet.Running)
		c.label = label
		return nil
	})
}

func (c heldCopy) Destroy() error {
	err := c.do(func() error {
		c.setGate("")
		close(c.gone)
		return nil
	})
	select {
	case <-c.gone:
		return nil
	default:
		return err
	}
}

func (c heldCopy) Throttle(share float64, lease time.Duration) error {
	return c.do(func() error { c.writer.throttle(share, lease); return nil })
}

func (c heldCopy) Reread(ctx context.Context) error {
	wait.For(ctx, rereadRate.Time(c.nonZero()))
	return context.Cause(ctx)
}

func (c *vmCopy) nonZero() fleet.Bytes {
	return fleet.Bytes(float64(c.spec.Memory) * (1 - c.spec.Workload.Fill.Zero))
}

func (c heldCopy) Spec() fleet.Spec                { return c.spec }
func (c heldCopy) Gone() <-chan struct{}           { return c.gone }
func (c heldCopy) Allocated() (fleet.Bytes, error) { return c.nonZero(), nil }

// A modelled VM has no devices and no packets, and takes none of this machine's memory.

func (heldCopy) PreparePause(time.Duration) (ready bool, err error) { return true, nil }
func (heldCopy) Held() time.Duration                                { return 0 }
func (heldCopy) SaveDevices() ([]byte, error)                       { return nil, nil }
func (heldCopy) Port() localvm.Port                                 { return idlePort{} }
func (heldCopy) OrdinaryMemory() fleet.Bytes                        { return 0 }
func (heldCopy) CauseOfDeath() string                               { return "its modelled host lost power" }
func (heldCopy) Close() error                                       { return nil }
