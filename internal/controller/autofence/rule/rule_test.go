package rule

import (
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestEachDoubtAloneKeepsAHostsPowerOn(t *testing.T) {
	dead := Evidence{Host: "r0h0", Rack: "r0", RunningVMs: 3, RanOnlyOwnGuests: true, Answering: 5, Silent: 1, OutOfReachFor: time.Minute, Neighbour: true, Outsider: true}
	if err := dead.CheckMayCut(time.Minute); err != nil {
		t.Fatal(err)
	}
	for name, doubt := range map[string]func(*Evidence){
		"it has only lost its agent":      func(e *Evidence) { e.ReachedBy = "r0h1" },
		"it is empty, and may be flashed": func(e *Evidence) { e.RunningVMs = 0 },
		"an operator has declared it":     func(e *Evidence) { e.Down = true },
		"a maintenance calls it safe":     func(e *Evidence) { e.CalledSafe = true },
		"its guests are not known":        func(e *Evidence) { e.RanOnlyOwnGuests = false },
		"a domain has a link of its own":  func(e *Evidence) { e.Unseen = "db" },
		"the controller sees only half":   func(e *Evidence) { e.Silent = 5 },
		"its rack is cut off":             func(e *Evidence) { e.Neighbour = false },
		"only its rack answers":           func(e *Evidence) { e.Outsider = false },
		"it is cut off with another":      func(e *Evidence) { e.Companions = []string{"r1h0"} },
		"its link flaps":                  func(e *Evidence) { e.OutOfReachFor = 59 * time.Second },
	} {
		e := dead
		if doubt(&e); e.CheckMayCut(time.Minute) == nil {
			t.Errorf("%s, and it may be switched off", name)
		}
	}
}

func TestFencesCountForADayAndForAsLongAsTheirOrder(t *testing.T) {
	now := time.Unix(2e9, 0)
	earlier := func(host, order string, age time.Duration, cut, done bool) fleet.Fence {
		return fleet.Fence{Host: host, For: order, At: now.Add(-age), Cut: cut, Off: done, Done: done}
	}
	for _, test := range []struct {
		name    string
		earlier []fleet.Fence
		cut     bool
		want    string // the hosts that count then, or nothing for a refusal
	}{
		{"the first", nil, true, "new"},
		{"a second cut", []fleet.Fence{earlier("a", "ended", time.Hour, true, true)}, true, ""},
		{"one that is off besides", []fleet.Fence{earlier("a", "ended", time.Hour, true, true)}, false, "a new"},
		{"a third that is off", []fleet.Fence{earlier("a", "live", 0, false, true), earlier("b", "live", 0, false, false)}, false, ""},
		{"a day after its order", []fleet.Fence{earlier("a", "ended", 25*time.Hour, true, true)}, true, "new"},
		{"a week into its rollout", []fleet.Fence{earlier("a", "live", 170*time.Hour, true, true)}, true, ""},
		{"the next leader goes on", []fleet.Fence{earlier("new", "live", time.Minute, true, false)}, true, "new"},
		{"it is switched on again", []fleet.Fence{earlier("new", "live", time.Hour, false, true)}, true, ""},
	} {
		fences, _ := Count(test.earlier, earlier("new", "live", 0, test.cut, false), Limits{Hosts: 2, Cuts: 1}, func(order string) bool { return order == "live" })
		var hosts []string
		for _, f := range fences {
			hosts = append(hosts, f.Host)
		}
		if got := strings.Join(hosts, " "); got != test.want {
			t.Errorf("%s: got %q, want %q", test.name, got, test.want)
		}
	}
}
