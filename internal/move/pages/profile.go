package pages

import (
	"bytes"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A Watcher is what a profile needs of a [memory.Tracker].
type Watcher interface {
	Protect(memory.Span) error
	Written(span memory.Span, runs []memory.Span) ([]memory.Span, error)
}

// Profile measures how a running VM writes, in a quarter of a second. It
// protects a sample of the memory once and watches it turn dirty, so each
// sampled page costs the VM one fault at most, and nothing stalls.
//
// A VM writes nothing while its host stands still, and would pass for calm. If
// that may have happened it is watched again.
func Profile(region memory.Region, tracker Watcher) (precopy.Profile, error) {
	return profileIn(chooseWindows(region.Pages(), trackedWindowPages(region.Pages())), region, tracker)
}

// ProfileByReading is a Profile that costs the VM no fault. It reads a smaller sample again and again.
func ProfileByReading(region memory.Region) (precopy.Profile, error) {
	width := min(max(region.Pages()/sampleWindows/readFraction, fewestReadWindowPages), minWindowPages)
	return profileIn(chooseWindows(region.Pages(), width), region, memory.Compare(region))
}

func profileIn(windows []memory.Span, region memory.Region, tracker Watcher) (precopy.Profile, error) {
	for try := 1; ; try++ {
		profile, err := measureProfile(windows, region, tracker)
		if err != nil || try == maxProfileTries || !interrupted(profile.Curve) {
			return profile, err
		}
	}
}

// interrupted reports whether any of the points was taken far too late.
func interrupted(curve []precopy.Point) bool {
	for i, point := range curve {
		if point.Within > firstPoint<<i+maxPointDelay {
			return true
		}
	}
	return false
}

func measureProfile(windows []memory.Span, region memory.Region, tracker Watcher) (precopy.Profile, error) {
	nonZero, err := region.Allocated()
	if err != nil {
		return precopy.Profile{}, err
	}
	profile := precopy.Profile{Memory: region.Size, NonZero: nonZero, Channels: Channels(region.Size, 0), Scanners: scannersFor(region.Size)}

	sampled := len(windows) * windows[0].Len()
	before, err := firstPages(region, windows)
	if err != nil {
		return profile, err
	}
	start, err := visitAll(windows, tracker.Protect)
	if err != nil {
		return profile, err
	}
	for within := firstPoint; within <= lastPoint; within *= 2 {
		time.Sleep(max(time.Until(start.Add(within)), time.Millisecond))
		var runs []memory.Span
		at, err := visitAll(windows, func(window memory.Span) (err error) {
			runs, err = tracker.Written(window, runs)
			return err
		})
		if err != nil {
			return profile, err
		}
		written := 0
		for _, run := range runs {
			written += run.Len()
		}
		share := float64(written) / float64(sampled)
		profile.Curve = append(profile.Curve, precopy.Point{Within: at.Sub(start), Written: fleet.Bytes(share * float64(region.Size))})
	}
	after, err := firstPages(region, windows)
	profile.Changed = changedShare(before, after)
	return profile, err
}

// firstPages copies one page from every fourth window.
func firstPages(region memory.Region, windows []memory.Span) ([]byte, error) {
	copies := make([]byte, len(windows)/4*page)
	for i := range len(windows) / 4 {
		if err := region.Read(windows[4*i].First, copies[i*page:][:page]); err != nil {
			return nil, err
		}
	}
	return copies, nil
}

// changedShare is the share of bytes that differ, among the pages in which any do.
func changedShare(before, after []byte) float64 {
	const piece = 64
	var pages, pieces int
	for at := 0; at < len(after); at += page {
		seen := pieces
		for i := at; i < at+page; i += piece {
			if !bytes.Equal(before[i:][:piece], after[i:][:piece]) {
				pieces++
			}
		}
		if pieces > seen {
			pages++
		}
	}
	return float64(pieces*piece) / float64(max(pages, 1)*page)
}

// trackedWindowPages lets the windows cover a sixteenth of the memory, or 64MiB if that is more.
func trackedWindowPages(pages int) int {
	return max(pages/sampleWindows/sampledFraction, minWindowPages)
}

// chooseWindows spreads windows evenly over the memory. They are many, so that a sequential writer crosses several.
func chooseWindows(pages, width int) (windows []memory.Span) {
	stride := max(pages/sampleWindows, 1)
	size := min(width, stride)
	for first := 0; first+size <= pages; first += stride {
		windows = append(windows, memory.Span{First: first, End: first + size})
	}
	return windows
}

// visitAll visits every window, and returns the middle of the time that took.
func visitAll(windows []memory.Span, visit func(memory.Span) error) (time.Time, error) {
	began := time.Now()
	for _, window := range windows {
		if err := visit(window); err != nil {
			return began, err
		}
	}
	return began.Add(time.Since(began) / 2), nil
}
