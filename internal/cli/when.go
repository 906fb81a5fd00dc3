package cli

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// parseFutureTime reads the value of --at. A time without a zone is local, and one without
// a date is the next such time.
func parseFutureTime(text string, now time.Time) (time.Time, error) {
	when, err := parseTime(text, now)
	if err == nil && !when.After(now) {
		err = fmt.Errorf("--at %s is in the past; to begin now, leave out --at", text)
	}
	return when, err
}

func parseTime(text string, now time.Time) (time.Time, error) { return parseTimeOf("--at", text, now) }

// parsePastTime reads the value of --since. A span counts back from now, and a time without a date is the last such time.
func parsePastTime(text string, now time.Time) (time.Time, error) {
	if span, isSpan := parseSpan(text); isSpan && span >= 0 {
		return now.Add(-span), nil
	}
	if day, err := time.ParseInLocation(time.DateOnly, text, now.Location()); err == nil {
		text = day.Format(time.RFC3339)
	}
	when, err := parseTimeOf("--since", text, now.AddDate(0, 0, -1))
	if _, isSpan := parseSpan(text); err == nil && (isSpan || when.After(now)) {
		err = fmt.Errorf("--since %s is in the future", text)
	}
	return when, err
}

// parseSpan reads a duration, or a number of days such as 30d.
func parseSpan(text string) (span time.Duration, isSpan bool) {
	if number, isDays := strings.CutSuffix(text, "d"); isDays {
		days, err := strconv.ParseUint(number, 10, 16)
		return time.Duration(days) * 24 * time.Hour, err == nil
	}
	span, err := time.ParseDuration(text)
	return span, err == nil
}

func parseTimeOf(flag, text string, now time.Time) (time.Time, error) {
	if wait, isSpan := parseSpan(text); isSpan {
		return now.Add(wait), nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00"} {
		if when, err := time.Parse(layout, text); err == nil {
			return when, nil
		}
	}
	for _, layout := range []string{time.DateTime, "2006-01-02 15:04", "2006-01-02T15:04", "2006-01-02T15:04:05"} {
		if reading, err := time.Parse(layout, text); err == nil {
			return whenClocksRead(flag, reading, now.Location())
		}
	}
	for _, layout := range []string{"15:04", time.TimeOnly} {
		if clock, err := time.Parse(layout, text); err == nil {
			reading := time.Date(now.Year(), now.Month(), now.Day(), clock.Hour(), clock.Minute(), clock.Second(), 0, time.UTC)
			if reading.After(readingAt(now)) {
				return whenClocksRead(flag, reading, now.Location())
			}
			if today := instantsOf(reading, now.Location()); len(today) == 2 && today[1].After(now) {
				return time.Time{}, fmt.Errorf("%s comes again today, because the clocks go back; give %s %s for that, or else tomorrow's date too", text, flag, today[1].Format(time.RFC3339))
			}
			return whenClocksRead(flag, reading.AddDate(0, 0, 1), now.Location())
		}
	}
	return time.Time{}, fmt.Errorf(`%s %q is not a time; give one such as 02:00, "2030-01-31 02:00", 2030-01-31T02:00:00Z or 8h`, flag, text)
}

// A reading is what a clock on the wall shows. It is kept as the time that reads so in UTC.
func readingAt(t time.Time) time.Time {
	_, offset := t.Zone()
	return t.UTC().Add(time.Duration(offset) * time.Second)
}

// whenClocksRead returns the one instant at which the zone's clocks show the reading. On the
// nights when they change there may be none, or two, and a guess would be an hour off.
func whenClocksRead(flag string, reading time.Time, zone *time.Location) (time.Time, error) {
	instants := instantsOf(reading, zone)
	text := reading.Format("2006-01-02 15:04")
	switch len(instants) {
	case 0:
		return time.Time{}, fmt.Errorf("there is no %s here, because the clocks go forward then; choose another time", text)
	case 2:
		return time.Time{}, fmt.Errorf("%s comes twice here, because the clocks go back then; give %s %s or %[2]s %[4]s", text, flag, instants[0].Format(time.RFC3339), instants[1].Format(time.RFC3339))
	}
	return instants[0], nil
}

// instantsOf returns the instants at which the zone's clocks show the reading, in order.
func instantsOf(reading time.Time, zone *time.Location) (instants []time.Time) {
	for _, nearby := range []time.Time{reading.AddDate(0, 0, -1), reading.AddDate(0, 0, 1)} {
		_, offset := nearby.In(zone).Zone()
		instant := reading.Add(-time.Duration(offset) * time.Second).In(zone)
		if readingAt(instant).Equal(reading) && (len(instants) == 0 || !instant.Equal(instants[0])) {
			instants = append(instants, instant)
		}
	}
	return instants
}
