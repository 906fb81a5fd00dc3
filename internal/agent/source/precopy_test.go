package source

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/keeper"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// An unsavableVM pauses, and then cannot save its devices.
type unsavableVM struct {
	pausableVM
	failure error
}

func (unsavableVM) Pause(time.Duration) error       { return nil }
func (vm unsavableVM) SaveDevices() ([]byte, error) { return nil, vm.failure }

func TestAFailureToSaveDevicesIsNotTakenForALatePause(t *testing.T) {
	tests := []struct {
		failure error
		late    bool
	}{
		{errors.New("the device virtio-net cannot be migrated"), false},
		{fmt.Errorf("save db-0: %w", keeper.ErrNotPaused), true}, // the watchdog has resumed the VM
	}
	for _, test := range tests {
		resumed, policy := false, fleet.Policy{MaxSilence: time.Hour}
		c := &copier{
			ctx: t.Context(), spec: fleet.Spec{Name: "db-0", Policy: policy}, progress: &progress{now: Progress{order: Order{Deadline: time.Now().Add(2 * time.Hour)}}},
			vm: unsavableVM{failure: test.failure}, callOffPause: func() error { resumed = true; return nil },
			sender: pages.NewSender(memory.Region{}, nil, nil), account: new(trace.Report), passed: func(trace.Event) {}, log: slog.New(slog.DiscardHandler),
		}
		_, err := c.pause()
		if !errors.Is(err, test.failure) || errors.Is(err, errPauseRanLate) != test.late || !resumed {
			t.Errorf("after %q the pause gave %q, and resumed is %v", test.failure, err, resumed)
		}
	}
}
