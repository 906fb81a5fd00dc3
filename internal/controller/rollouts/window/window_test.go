package window

import (
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAWindowGoesByTheWallClock(t *testing.T) {
	for _, test := range []struct{ windows, zone, at, opens, closes string }{
		{"01:00-05:00", "UTC", "2030-01-10T00:59:59Z", "2030-01-10T01:00:00Z", "2030-01-10T05:00:00Z"},
		{"1:00 – 5:00", "UTC", "2030-01-10T04:59:59Z", "2030-01-10T01:00:00Z", "2030-01-10T05:00:00Z"},
		{"01:00-05:00", "UTC", "2030-01-10T05:00:00Z", "2030-01-11T01:00:00Z", "2030-01-11T05:00:00Z"},
		{"22:00-02:00", "Asia/Tokyo", "2030-01-10T01:00:00+09:00", "2030-01-09T22:00:00+09:00", "2030-01-10T02:00:00+09:00"},
		{"22:00-24:00,12:00:30-12:01:00", "UTC", "2030-01-10T03:00:00Z", "2030-01-10T12:00:30Z", "2030-01-10T12:01:00Z"},

		// In Berlin the clocks skip from 02:00 to 03:00 on 31 March, and go back from 03:00 to 02:00 on 27 October.
		{"01:00-05:00", "Europe/Berlin", "2030-03-30T12:00:00+01:00", "2030-03-31T01:00:00+01:00", "2030-03-31T05:00:00+02:00"},
		{"02:30-05:00", "Europe/Berlin", "2030-03-30T12:00:00+01:00", "2030-03-31T03:00:00+02:00", "2030-03-31T05:00:00+02:00"},
		{"01:00-02:30", "Europe/Berlin", "2030-03-30T12:00:00+01:00", "2030-03-31T01:00:00+01:00", "2030-03-31T03:00:00+02:00"},
		{"02:10-02:50", "Europe/Berlin", "2030-03-30T12:00:00+01:00", "2030-04-01T02:10:00+02:00", "2030-04-01T02:50:00+02:00"},
		{"01:00-05:00", "Europe/Berlin", "2030-10-26T12:00:00+02:00", "2030-10-27T01:00:00+02:00", "2030-10-27T05:00:00+01:00"},
		{"01:00-02:30", "Europe/Berlin", "2030-10-27T02:10:00+01:00", "2030-10-28T01:00:00+01:00", "2030-10-28T02:30:00+01:00"},
	} {
		parse := func(text string) time.Time { return must.Get(time.Parse(time.RFC3339, text)) }
		opens, closes := must.Get(Parse(strings.Split(test.windows, ","), test.zone)).Next(parse(test.at))
		if !opens.Equal(parse(test.opens)) || !closes.Equal(parse(test.closes)) {
			t.Errorf("%+v: the window is from %v to %v", test, opens, closes)
		}
	}
}

func TestABadWindowIsNamed(t *testing.T) {
	for windows, want := range map[string]string{
		"1-5": "not a window", "01:00": "not a window", "01:60-02:00": "not a window", "23:00-25:00": "not a window", "1am-5am": "not a window",
		"01:00-01:00": "ends when it starts", "00:00-24:00": "ends when it starts", "23:00-02:00,01:00-03:00": "overlaps",
	} {
		if _, err := Parse(strings.Split(windows, ","), "UTC"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", windows, err, want)
		}
	}
	for _, zone := range []string{"", "Local", "Berlin", "../../etc/passwd"} {
		if _, err := Parse([]string{"01:00-05:00"}, zone); err == nil {
			t.Errorf("%q passes for a time zone", zone)
		}
	}
}
