package localvm

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
)

// Bug 548.
func TestALabelIsTriedAgainUnlessItRefuses(t *testing.T) {
	refusal := errors.New("the move of the disk has ended")
	for failure, want := range map[error]error{fmt.Errorf("read the label: %w", syscall.EMFILE): nil, refusal: refusal} {
		next := failure
		c := &Copy{spec: fleet.Spec{Guest: fleet.Guest{DiskID: "disk"}}, host: &Config{LabelDisks: func(string, handover.Action, string) (err error) {
			err, next = next, nil
			return err
		}}}
		if err := c.labelDisksToResume(t.Context(), Label{}); !errors.Is(err, want) {
			t.Errorf("after %q once, the resume gets %v", failure, err)
		}
	}
}
