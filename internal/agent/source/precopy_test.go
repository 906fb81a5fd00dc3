package source

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/knownbug"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/keeper"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// An unsavableVM pauses, and then cannot save its devices.
type unsavableVM struct {
	pausableVM
	failure error
}

func (unsavableVM) Held() time.Duration               { return 0 }
func (unsavableVM) PausePrepared(time.Duration) error { return nil }
func (vm unsavableVM) SaveDevices() ([]byte, error)   { return nil, vm.failure }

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
			ctx: t.Context(), spec: fleet.Spec{Name: "db-0", Policy: policy}, planned: policy, progress: &progress{now: Progress{Grant: control.Grant{Deadline: time.Now().Add(2 * time.Hour)}}}, delivered: func() uint64 { return 0 }, supervisor: new(supervisor),
			vm: unsavableVM{failure: test.failure}, callOffPause: func() error { resumed = true; return nil }, noteCalledOff: func(time.Time) {},
			sender: pages.NewSender(memory.Region{}, nil, keyed.NewKeys(), nil), stats: new(trace.Report), reached: func(trace.Event) {}, log: slog.New(slog.DiscardHandler),
		}
		_, err := c.pause()
		if !errors.Is(err, test.failure) || errors.Is(err, errPauseRanLate) != test.late || !resumed {
			t.Errorf("after %q the pause gave %q, and resumed is %v", test.failure, err, resumed)
		}
	}
}

// A heldVM's frames have been held for a while when its pause is asked for.
type heldVM struct {
	pausableVM
	held, watchdog time.Duration
	answer         error
}

func (vm *heldVM) PreparePause(time.Duration) (bool, error) { return true, nil }
func (vm *heldVM) Held() time.Duration                      { return vm.held }

func (vm *heldVM) PausePrepared(watchdog time.Duration) error {
	vm.watchdog = watchdog
	return vm.answer
}

func TestAHoldIsChargedToItsPauseAndOneThatHasLapsedIsTriedAgain(t *testing.T) {
	policy, vm := fleet.Policy{MaxSilence: 50 * time.Millisecond}, &heldVM{held: 20 * time.Millisecond, answer: keeper.ErrHoldLapsed}
	c := &copier{
		ctx: t.Context(), planned: policy, progress: &progress{now: Progress{Grant: control.Grant{Deadline: time.Now().Add(time.Hour)}}}, supervisor: new(supervisor),
		vm: vm, sender: pages.NewSender(memory.Region{}, nil, keyed.NewKeys(), nil), stats: new(trace.Report),
	}
	if _, err := c.pause(); !errors.Is(err, errPauseRanLate) || vm.watchdog != 15*time.Millisecond {
		t.Errorf("the pause had %v, and gave %v", vm.watchdog, err)
	}
}

// The move was admitted because its pause and its guest's warm-up fit, but they do not after every hold.
func TestAHoldLeavesRoomForTheWarmUp(t *testing.T) {
	const ms = time.Millisecond
	tests := []struct {
		story                     string
		held, forecast, rehearsed time.Duration
		watchdog                  time.Duration // zero unless the VM is paused
	}{
		{"a long hold", 20 * ms, 10 * ms, 10 * ms, 0},
		{"a short one leaves the pause all that the warm-up does not need", 2 * ms, 10 * ms, 10 * ms, 18 * ms},
		{"the passes have beaten their forecast", 2 * ms, 24 * ms, 10 * ms, 18 * ms},
		{"a pass carries more than the pause will", 2 * ms, 10 * ms, 20 * ms, 18 * ms},
	}
	for _, test := range tests {
		vm := &heldVM{held: test.held, answer: keeper.ErrHoldLapsed}
		c := &copier{
			ctx: t.Context(), planned: fleet.Policy{MaxSilence: 50 * ms}, forecast: precopy.Forecast{Pause: test.forecast}, rehearsed: test.rehearsed, warmUp: 30 * ms, supervisor: new(supervisor),
			progress: &progress{now: Progress{Grant: control.Grant{Deadline: time.Now().Add(time.Hour)}}},
			vm:       vm, sender: pages.NewSender(memory.Region{}, nil, keyed.NewKeys(), nil), stats: new(trace.Report),
		}
		if _, err := c.pause(); vm.watchdog != test.watchdog || errors.Is(err, errHeldTooLong) != (test.watchdog == 0) {
			t.Errorf("%s: the pause had %v, and gave %v", test.story, vm.watchdog, err)
		}
	}
}

// The destination's storage answers only once the source has made another pass.
func TestAnEarlierHoldDoesNotStopThePassesWhileTheDestinationChecksItsDisk(t *testing.T) {
	answers := make(chan stream.Message, 1)
	c := &copier{
		ctx: t.Context(), planned: fleet.Policy{MaxSilence: 50 * time.Millisecond}, progress: new(progress), disk: &diskCheck{link: &stream.Link{In: answers}}, supervisor: new(supervisor),
		vm: &heldVM{held: time.Minute}, sender: pages.NewSender(memory.Region{}, nil, keyed.NewKeys(), nil), stats: new(trace.Report),
	}
	go func() {
		_ = c.progress.await(t.Context(), func(p Progress) bool { return p.Round > 0 })
		answers <- stream.Message{Disk: new(stream.DiskCheck)}
	}()
	if err := c.preparePause(0); err != nil {
		t.Errorf("after %d passes: %v", c.sender.Passes(), err)
	}
}

// newChecker is a copier that can do no more than check an empty memory.
func newChecker(t *testing.T, policy fleet.Policy) *copier {
	region := memory.Region{File: must.Get(os.Create(filepath.Join(t.TempDir(), "memory"))), Size: fleet.MiB}
	t.Cleanup(func() { region.File.Close() })
	return &copier{
		ctx: t.Context(), planned: policy, rule: precopy.NewStopRule(policy, 0, 0), log: slog.New(slog.DiscardHandler), supervisor: new(supervisor),
		sender: pages.NewSender(region, nil, keyed.NewKeys(), make([]pages.Conn, 1)), delivered: func() uint64 { return 0 },
	}
}

func TestALongCheckEndsBeforeTheVMsPortIsFull(t *testing.T) {
	const portFrames = 16384
	tests := []struct {
		story     string
		perSecond float64
		takes     time.Duration
		made      bool
	}{
		{"a quiet VM", 100, 5 * time.Second, true},
		{"a busy VM", 20_000, 5 * time.Second, false},
		{"a very busy one", 300_000, 5 * time.Second, false},
		{"a short check of the busiest", 10_000_000, 25 * time.Millisecond, true},
	}
	for _, test := range tests {
		synctest.Test(t, func(t *testing.T) {
			c, began, made := newChecker(t, fleet.Policy{}), time.Now(), false
			c.delivered = func() uint64 { return 1e9 + uint64(test.perSecond*time.Since(began).Seconds()) }
			err := c.whilePortHasRoom(t.Context(), func(ctx context.Context) error {
				made = wait.For(ctx, test.takes)
				return context.Cause(ctx)
			})
			if frames := c.delivered() - 1e9; errors.Is(err, errPortMayFill) == made || made != test.made || !made && frames > portFrames {
				t.Errorf("%s: the check gave %v after %d frames, and whether it was made is %v", test.story, err, frames, made)
			}
		})
	}
}

func TestACheckDoesNotHideTheTimeThatTheDevicesTook(t *testing.T) {
	const sent, saved, loaded = time.Millisecond, 6 * time.Millisecond, 10 * time.Millisecond
	devices := func(checked time.Duration) time.Duration {
		return precopy.DevicesIn(max(checked, saved)+loaded, spentOnMemory(sent, checked, saved), fleet.Policy{MaxSilence: time.Second})
	}
	for _, checked := range []time.Duration{saved / 2, 10 * saved} {
		if devices(checked) != devices(sent) {
			t.Errorf("the devices seem to take %v after a check of %v, and %v without one", devices(checked), checked, devices(sent))
		}
	}
}

// checksAgain tells by a check that has no time, and so fails.
func (c *copier) checksAgain() bool { return c.checkInPause(time.Now()) != nil }

// afterLateHandovers has had pauses whose check ended in good time, and which the destination made late.
func afterLateHandovers(t *testing.T, pauses int) *copier {
	c := newChecker(t, fleet.Policy{MaxSilence: time.Millisecond})
	for range pauses {
		c.checkTook = precopy.Watchdog(c.planned) / 2
		c.restAfterLatePause()
	}
	return c
}

func TestLateHandoversDoNotCostAVMItsCheck(t *testing.T) {
	if !afterLateHandovers(t, 5).checksAgain() {
		t.Error("the next pause does not read the memory, so it would commit a missed write")
	}
}

func TestNoStallOfADestinationCostsAVMItsCheck(t *testing.T) {
	for _, pauses := range []int{6, 10, 11} {
		c := afterLateHandovers(t, pauses)
		if !c.checksAgain() {
			t.Errorf("after %d late pauses the next does not read the memory, so it would commit a missed write", pauses)
		}
		if !c.checkMayOverlapHandover() {
			t.Errorf("after %d late pauses the handover still waits for the check, so the VM might never move", pauses)
		}
		if givesUp := c.rule.After(0) == precopy.GiveUp; givesUp != (pauses == 11) {
			t.Errorf("after %d late pauses, whether the move gives up is %v", pauses, givesUp)
		}
	}
}

func TestNoBusySpellOfItsHostCostsAVMItsCheck(t *testing.T) {
	bug := knownbug.Expect(t, 15, "does not read the memory")
	defer bug.End()
	c := newChecker(t, fleet.Policy{MaxSilence: time.Millisecond})
	for range 3 {
		c.checkTook = precopy.Watchdog(c.planned)
		c.restAfterLatePause()
	}
	if !c.checksAgain() {
		bug.Errorf("the next pause does not read the memory, so it would commit a missed write")
	}
}

func TestAPauseWhoseCheckIsDroppedReadsTheRecentPages(t *testing.T) {
	c := newChecker(t, fleet.Policy{MaxSilence: time.Millisecond})
	for range 3 {
		c.checks.Overran()
	}
	c.sender = new(senderWithRecentMiss)
	if err := c.checkInPause(time.Now()); !errors.Is(err, pages.ErrMissedWrite) {
		t.Errorf("the next pause does not read the recent pages, and gives %v", err)
	}
}

// A check that is tried on hope alone costs the VM several long pauses, and is then dropped.
func TestAPauseIsCheckedOnlyIfItHasShownThatItHasTheTime(t *testing.T) {
	const ms = time.Millisecond
	tests := []struct {
		story                       string
		forecast, rehearsed, warmUp time.Duration
		want                        bool
	}{
		{"a busy host has slowed the last pass", 4 * ms, 20 * ms, 0, false},
		{"the passes have beaten their forecast", 20 * ms, 4 * ms, 0, true},
		{"the last pages need the time", 20 * ms, 20 * ms, 0, false},
		{"a warm-up leaves enough", 4 * ms, 4 * ms, 15 * ms, true},
		{"a longer one could not outlast its forecast", 4 * ms, 4 * ms, 30 * ms, false},
	}
	for _, test := range tests {
		c := newChecker(t, fleet.Policy{MaxSilence: 50 * ms})
		c.forecast.Pause, c.rehearsed, c.warmUp = test.forecast, test.rehearsed, test.warmUp
		c.checks = precopy.NewCheckRule(fleet.GiB, fleet.GiB)
		c.checks.Timed(10 * ms)
		if got := c.checksAgain(); got != test.want {
			t.Errorf("%s: whether the pause reads the memory is %v", test.story, got)
		}
	}
}

func TestABurstOfFramesDoesNotCostAVMItsCheck(t *testing.T) {
	c := newChecker(t, fleet.Policy{MaxSilence: time.Millisecond})
	for _, want := range []bool{true, true, false} {
		c.portNearlyFull = true
		if c.restAfterLatePause(); c.checksAgain() != want {
			t.Fatalf("whether the next pause reads the memory is %v", !want)
		}
	}
}

func TestAPauseWhoseCheckRunsLateIsCalledOffUntilTheCheckIsDropped(t *testing.T) {
	policy := fleet.Policy{MaxSilence: time.Millisecond}
	c := newChecker(t, policy)
	calledOff := 0
	for ; calledOff < 10 && errors.Is(c.checkInPause(time.Now()), errPauseRanLate); calledOff++ {
		c.checkTook = precopy.Watchdog(policy)
		c.restAfterLatePause()
	}
	if calledOff != 3 {
		t.Errorf("the check had %d pauses called off", calledOff)
	}
	for c.checkTook, calledOff = 0, 0; calledOff < 10 && c.rule.After(0) != precopy.GiveUp; calledOff++ {
		c.restAfterLatePause()
	}
	if calledOff != 5 {
		t.Errorf("the move then had %d pauses left", calledOff)
	}
}

// A busyVM's disk has requests in flight, until it has been asked that many times.
type busyVM struct {
	pausableVM
	busyFor int
	outcome error
}

func (*busyVM) Held() time.Duration { return 0 }

func (vm *busyVM) PreparePause(time.Duration) (ready bool, err error) {
	vm.busyFor--
	if vm.busyFor > 0 {
		return false, nil
	}
	return vm.outcome == nil, vm.outcome
}

func TestASourceWaitsForItsOwnStorageBeforeAPause(t *testing.T) {
	for _, outcome := range []error{nil, errors.New("the storage has not answered")} {
		vm := &busyVM{busyFor: 100, outcome: outcome}
		c := &copier{ctx: t.Context(), vm: vm}
		if err := c.preparePause(time.Hour); !errors.Is(err, outcome) || vm.busyFor != 0 {
			t.Errorf("the wait ended with %v, want %v; the disk had %d answers left", err, outcome, vm.busyFor)
		}
	}
}

// A throttledVM passes on each share of time that it is told to stall for.
type throttledVM struct {
	pausableVM
	stalls chan float64
}

func (vm throttledVM) Throttle(share float64, _ time.Duration) error {
	select {
	case vm.stalls <- share:
	default:
	}
	return nil
}

// Once a move goes back to copying ahead, the pass that is under way may take hours.
func TestAVMIsThrottledWithinItsPolicyAndOnlyWhileItsMoveMayFinish(t *testing.T) {
	tracker := must.Get(memory.Track(memory.Region{Pid: os.Getpid()}))
	defer tracker.Close()
	m, vm := new(Outbound), throttledVM{stalls: make(chan float64, 1)}
	c := &copier{
		ctx: t.Context(), planned: fleet.Policy{MaxSlowdown: 0.5}, forecast: precopy.Forecast{Slowdown: 0.2}, supervisor: new(supervisor),
		vm: vm, tracker: tracker, sender: pages.NewSender(memory.Region{}, nil, keyed.NewKeys(), nil), progress: &m.progress, stats: new(trace.Report),
	}
	m.progress.now.Grant = control.Grant{Mode: control.Finish, Rate: fleet.MBps}
	c.throttle()
	defer c.unthrottle()
	for range 20 { // this VM cannot be shown to catch up between its stalls
		if share := <-vm.stalls; share < 0.19 || share > c.planned.MaxSlowdown {
			t.Fatalf("the VM is stalled for %v of its time", share)
		}
	}
	m.progress.update(func(p *Progress) { p.Grant.Mode = control.Prepare })
	<-vm.stalls // these two orders may have been decided before the grant
	<-vm.stalls
	if share := <-vm.stalls; share != 0 {
		t.Errorf("the VM is stalled for %v of its time", share)
	}
}

// A senderWithRecentMiss has missed a write to a page that its VM had lately written.
type senderWithRecentMiss struct {
	PageSender
	until time.Time
}

func (s *senderWithRecentMiss) CheckRecent(until time.Time) error {
	s.until = until
	return pages.ErrMissedWrite
}

func TestAPauseThatCannotReadTheWholeMemoryReadsTheRecentPages(t *testing.T) {
	c, sender := newChecker(t, fleet.DefaultPolicy), new(senderWithRecentMiss)
	c.sender, c.checks = sender, precopy.NewCheckRule(64*fleet.GiB, 64*fleet.GiB)
	err := c.checkInPause(time.Now().Add(time.Hour))
	if !errors.Is(err, pages.ErrMissedWrite) || errors.Is(err, errPauseRanLate) || time.Until(sender.until) > 2*time.Millisecond {
		t.Errorf("the check gave %v, and could have gone on for %v", err, time.Until(sender.until))
	}
}
