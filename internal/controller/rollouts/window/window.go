// Package window works out when daily windows open and close, by the wall clocks of one time zone.
//
// A window opens when those clocks first reach its start, and closes when they first reach its end.
// So it is an hour shorter or longer on a night when they change. The package reads no clock.
package window

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"
	_ "time/tzdata" // so that a control machine needs no zone files
)

const (
	day = 24 * time.Hour

	// MostWindows bounds an order.
	MostWindows = 24
)

// A Daily is the windows of every day. The zero value has none, and is always open.
type Daily struct {
	zone  *time.Location
	spans []span
}

// A span is a window's start and end, from the midnight before it opens.
type span struct{ start, end time.Duration }

var spanText = regexp.MustCompile(`^\s*(\d\d?):(\d\d)(?::(\d\d))?\s*[-–]\s*(\d\d?):(\d\d)(?::(\d\d))?\s*$`)

// Parse reads windows such as 01:00-05:00 or 22:30-02:00, in a zone such as Europe/Berlin.
func Parse(windows []string, zone string) (d Daily, err error) {
	switch {
	case len(windows) == 0 && zone != "":
		return d, errors.New("--time-zone is only for a --window")
	case len(windows) == 0:
		return d, nil
	case len(windows) > MostWindows:
		return d, fmt.Errorf("a day can have at most %d windows", MostWindows)
	}
	if d.zone, err = time.LoadLocation(zone); err != nil || zone == "" || zone == "Local" {
		return d, fmt.Errorf("%q is not a time zone; give --time-zone a name such as Europe/Berlin or UTC", zone)
	}
	for _, text := range windows {
		next, err := parseSpan(text)
		if err != nil {
			return d, err
		}
		if slices.ContainsFunc(d.spans, next.overlaps) {
			return d, fmt.Errorf("the window %s overlaps another; give the two as one", text)
		}
		d.spans = append(d.spans, next)
	}
	return d, nil
}

func parseSpan(text string) (span, error) {
	malformed := fmt.Errorf("%q is not a window; give its start and its end on the 24-hour clock, such as 01:00-05:00", text)
	parts := spanText.FindStringSubmatch(text)
	if parts == nil {
		return span{}, malformed
	}
	start, startIsValid := timeOfDay(parts[1:4])
	end, endIsValid := timeOfDay(parts[4:7])
	switch {
	case !startIsValid || !endIsValid || start == day:
		return span{}, malformed
	case start == end%day:
		return span{}, fmt.Errorf("the window %s ends when it starts; to work all day, leave --window out", text)
	case end < start:
		end += day
	}
	return span{start, end}, nil
}

func timeOfDay(digits []string) (since time.Duration, isValid bool) {
	isValid = true
	for i, unit := range []time.Duration{time.Hour, time.Minute, time.Second} {
		n, _ := strconv.Atoi(digits[i]) // which are digits, or else the seconds that were left out
		since, isValid = since+time.Duration(n)*unit, isValid && n < 60
	}
	return since, isValid && since <= day
}

func (s span) overlaps(other span) bool {
	return slices.ContainsFunc([]time.Duration{-day, 0, day}, func(shift time.Duration) bool {
		return s.start < other.end+shift && other.start+shift < s.end
	})
}

// IsAlwaysOpen reports whether there are no windows.
func (d Daily) IsAlwaysOpen() bool { return len(d.spans) == 0 }

// Longest is the length of the longest window, on a day when the clocks do not change.
func (d Daily) Longest() (longest time.Duration) {
	for _, s := range d.spans {
		longest = max(longest, s.end-s.start)
	}
	return longest
}

// Next returns the window that is open at t, or else the next to open. There must be windows.
func (d Daily) Next(t time.Time) (opens, closes time.Time) {
	year, month, today := t.In(d.zone).Date()
	for days := -1; closes.IsZero(); days++ {
		midnight := time.Date(year, month, today+days, 0, 0, 0, 0, time.UTC)
		for _, s := range d.spans {
			start, end := d.whenClocksReach(midnight.Add(s.start)), d.whenClocksReach(midnight.Add(s.end))
			if end.After(t) && end.After(start) && (closes.IsZero() || start.Before(opens)) {
				opens, closes = start, end
			}
		}
	}
	return opens, closes
}

// whenClocksReach returns the first instant at which the zone's clocks show the reading or a later
// one. The reading is given as the time that reads so in UTC.
func (d Daily) whenClocksReach(reading time.Time) time.Time {
	for from := reading.Add(-day).In(d.zone); ; {
		_, offset := from.Zone()
		_, change := from.ZoneBounds()
		instant := reading.Add(-time.Duration(offset) * time.Second)
		if instant.Before(from) {
			return from // the clocks have skipped it
		}
		if change.IsZero() || instant.Before(change) {
			return instant
		}
		from = change
	}
}
