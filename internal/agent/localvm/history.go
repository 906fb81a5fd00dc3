package localvm

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A historian keeps the history of how a running VM writes. Only the copy's goroutine uses
// it, so it protects no page while a move or a profile has the VM's write tracking. The
// history leaves those times out. The contents need no tracking, and are followed all the time.
type historian struct {
	history   precopy.History
	sampler   *pages.Sampler
	tracker   *memory.Tracker
	changed   pages.Harvester // how the sampler finds written pages
	timer     *time.Timer
	sampledAt time.Time

	contents      atomic.Pointer[pages.Contents] // for any goroutine
	stopFollowing context.CancelFunc
}

// start begins sampling, and returns a channel that says when to call sample. The channel
// is nil if the VM cannot be tracked: it then has no history, and its profile says why.
func (h *historian) start(region memory.Region, spec fleet.Spec) <-chan time.Time {
	tracker, err := memory.Track(region)
	if err != nil {
		return nil
	}
	h.tracker, h.sampler, h.timer = tracker, pages.NewHistorySampler(region.Size), time.NewTimer(untilNext(precopy.SamplePeriod))
	h.changed = tracker.Harvest
	isMachine := spec.Hypervisor.Abilities().Machine
	if isMachine {
		// Tracking would keep the windows' blocks registered, and off huge pages. A lab has too
		// many stand-ins to read their windows.
		h.changed = memory.Compare(region).Changed
	}
	h.history.Boots = isMachine || spec.Workload.Disk != "" // such a stand-in first fills its cache
	h.history.Grain = h.sampler.Grain()
	h.followContents(region)
	return h.timer.C
}

// followContents samples the VM's contents until stop. Each VM begins at a time of its own,
// so that a host never reads many at once.
func (h *historian) followContents(region memory.Region) {
	var ctx context.Context
	ctx, h.stopFollowing = context.WithCancel(context.Background())
	contents := pages.NewContents(region)
	h.contents.Store(contents)
	go func() {
		for rest := rand.N(sampleContentsEvery); wait.For(ctx, rest); rest = sampleContentsEvery {
			if contents.Sample(time.Now()) != nil {
				return // the VM has gone
			}
		}
	}()
}

// addContents adds what the VM's contents show to a profile.
func (h *historian) addContents(profile *precopy.Profile) {
	if contents := h.contents.Load(); contents != nil {
		profile.LongCurve = contents.LongCurve()
		profile.Compression.Ratio = contents.Ratio()
	}
}

// untilNext is the time to the next multiple of an interval, so that all the VMs of a host
// share one waking of the agent.
func untilNext(interval time.Duration) time.Duration {
	return time.Until(time.Now().Truncate(interval).Add(interval))
}

// sample adds a period to the history, unless that was much longer or shorter than the others.
// A steady VM is then left alone for a while.
func (h *historian) sample() {
	written, valid, err := h.sampler.Sample(h.changed)
	offBy := (time.Since(h.sampledAt) - precopy.SamplePeriod).Abs()
	h.sampledAt = time.Now()
	next := untilNext(precopy.SamplePeriod)
	if valid && err == nil && offBy < maxSampleError {
		h.history.Add(written)
		h.history.Reach = h.sampler.Reach()
		if h.history.Steady() {
			next = untilNext(steadySampleEvery)
			h.history.Skip(int((next + maxSampleError) / precopy.SamplePeriod))
		}
	}
	h.timer.Reset(next)
}

// interrupt notes that something else has used the VM's write tracking.
func (h *historian) interrupt() {
	if h.sampler != nil {
		h.sampler.Interrupt()
	}
}

func (h *historian) stop() {
	if h.tracker != nil {
		h.timer.Stop()
		h.stopFollowing()
		h.tracker.Close()
	}
}

// sample extends the copy's history.
func (c *Copy) sample() {
	c.historian.sample()
	if time.Since(c.rhythmNotedAt) > max(noteRhythmEvery, c.historian.history.Length()/noteRhythmTimes) {
		c.noteRhythm()
	}
}

// noteRhythm leaves the VM's rhythm with the keeper, for the next agent.
func (c *Copy) noteRhythm() {
	c.rhythmNotedAt = time.Now()
	label, bursts := c.State().Label, c.bursts()
	if bursts.Phase = 0; label.Bursts == bursts {
		return
	}
	label.Bursts = bursts
	if err := c.holder.Relabel(label.bytes()); err != nil {
		c.log.Debug("cannot leave the VM's rhythm with its keeper", "error", err)
		return
	}
	c.update(func(s *State) { s.Label = label })
}

// bursts is the VM's rhythm. While the history is too short to show one, it is the rhythm
// that an earlier agent or an earlier host had found.
func (c *Copy) bursts() precopy.Bursts {
	own, inherited := c.historian.history.Bursts(), c.State().Label.Bursts
	tooShort := !c.historian.history.Full() && c.historian.history.Length() < inheritedCycles*inherited.Cycle()
	if !own.Known() && tooShort {
		return inherited
	}
	return own
}

// InheritBursts gives a staged copy the rhythm that the VM has shown on its source. It must
// be called before the copy is started.
func (c *Copy) InheritBursts(bursts precopy.Bursts) {
	if bursts.Possible() {
		c.update(func(s *State) { s.Label.Bursts = bursts })
	}
}
