package localvm

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// ModelledKeepers replace the keepers on a lab's modelled host, whose VMs have no memory.
type ModelledKeepers interface {
	Launch(ctx context.Context, spec fleet.Spec, gate fleet.Gate, label []byte) (ModelledCopy, error)

	// Orphans returns the copies that an earlier agent left. None of them is paused.
	Orphans() []ModelledCopy
}

// A ModelledCopy has a gate and a label, which keep the promises of keeper.Copy.
type ModelledCopy interface {
	gatekeeper
	Spec() fleet.Spec
	Port() Port
	Profile() (precopy.Profile, error)
}

// Modelled returns the keeper of a copy on a modelled host, and nil on a real one.
func (c *Copy) Modelled() ModelledCopy {
	kept, _ := c.holder.(ModelledCopy)
	return kept
}

func (h *Host) launchModelled(ctx context.Context, spec fleet.Spec, gate fleet.Gate, label Label) (*Copy, error) {
	kept, err := h.config.Modelled.Launch(ctx, spec, gate, label.bytes())
	if err != nil {
		return nil, err
	}
	return h.newCopy(spec, kept, kept.Port(), gate, label), nil
}

func (h *Host) adoptModelled(finisher Finisher) error {
	for _, kept := range h.config.Modelled.Orphans() {
		gate, text, err := kept.State()
		var label Label
		if err == nil {
			err = json.Unmarshal(text, &label)
		}
		if err == nil {
			c := h.newCopy(kept.Spec(), kept, kept.Port(), gate, label)
			err = h.Start(c, finisher(c))
		}
		if err != nil {
			return fmt.Errorf("adopt %s: %w", kept.Spec().Name, err)
		}
	}
	return nil
}

func (c *Copy) profileModelled() error {
	profile, err := c.Modelled().Profile()
	if err == nil {
		c.KeepProfile(profile)
	}
	return err
}
