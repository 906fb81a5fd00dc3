package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestTheTimeOfAPlannedDrain(t *testing.T) {
	now := time.Date(2030, 1, 31, 21, 0, 0, 0, time.FixedZone("", 3600))
	for text, want := range map[string]time.Duration{
		"22:30": 90 * time.Minute, "02:00": 5 * time.Hour, "21:00": 24 * time.Hour, "8h": 8 * time.Hour,
		"2030-02-01 02:00": 5 * time.Hour, "2030-02-01T02:00:00Z": 6 * time.Hour,
		"2030-01-30 02:00": 0, "-1h": 0, "0": 0, "tonight": 0, "25:00": 0, "": 0, // these are errors
	} {
		if when, err := parseFutureTime(text, now); (err != nil) != (want == 0) || err == nil && when.Sub(now) != want {
			t.Errorf("%q is %v, %v; want %v from now", text, when, err, want)
		}
	}
}

func TestATimeIsNeverAnHourOffWhenTheClocksChange(t *testing.T) {
	berlin := must.Get(time.LoadLocation("Europe/Berlin")) // forward on 31 March 2030, and back on 27 October
	for _, test := range []struct{ now, at, want string }{
		{"2030-03-30 21:00", "04:00", "2030-03-31T04:00:00+02:00"},
		{"2030-03-30 21:00", "02:30", "the clocks go forward"},
		{"2030-03-31 21:00", "02:30", "2030-04-01T02:30:00+02:00"},
		{"2030-10-26 21:00", "02:30", "--at 2030-10-27T02:30:00+02:00 or --at 2030-10-27T02:30:00+01:00"},
		{"2030-10-01 21:00", "2030-10-27 02:30", "comes twice"},
		{"2030-10-26 21:00", "04:00", "2030-10-27T04:00:00+01:00"},
	} {
		when, err := parseFutureTime(test.at, must.Get(time.ParseInLocation("2006-01-02 15:04", test.now, berlin)))
		if got := fmt.Sprint(when.Format(time.RFC3339), err); !strings.Contains(got, test.want) {
			t.Errorf("at %s, --at %s gives %s; want %s", test.now, test.at, got, test.want)
		}
	}
	for _, name := range []string{"Europe/Berlin", "America/New_York", "America/Santiago", "Australia/Lord_Howe", "Africa/Cairo", "Pacific/Chatham"} {
		zone := must.Get(time.LoadLocation(name))
		change := time.Date(2030, 1, 1, 0, 0, 0, 0, zone)
		for range 2 {
			_, change = change.ZoneBounds()
			for before := time.Hour; before < 26*time.Hour; before += 5 * time.Hour {
				checkEveryTimeOfDay(t, change.Add(-before))
			}
		}
	}
}

// checkEveryTimeOfDay watches a clock for a day and more. A time must be refused, or mean the next
// moment at which that clock shows it; and few may be refused.
func checkEveryTimeOfDay(t *testing.T, now time.Time) {
	next := map[string]time.Time{}
	for ahead := 26 * time.Hour; ahead > 0; ahead -= 15 * time.Minute {
		next[now.Add(ahead).Format("15:04")] = now.Add(ahead)
	}
	refused := 0
	for at, want := range next {
		when, err := parseFutureTime(at, now)
		switch {
		case err != nil:
			refused++
		case !when.Equal(want):
			t.Errorf("at %v, --at %s gives %v; want %v", now, at, when, want)
		}
	}
	if refused > 4 { // of the quarter hours
		t.Errorf("at %v, more than an hour of the day is refused", now)
	}
}
