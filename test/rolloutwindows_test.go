package test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestARolloutWorksOnlyInItsWindowsAndSparesWhatItExcludes(t *testing.T) {
	const period, length = 30 * time.Second, 20 * time.Second
	l := newLab(t, `
fleet: {modelled: true, racks: 5, hosts_per_rack: 2, host_memory: 1GiB, store_members: 1, reflectors: 1}
vms: [{group: web, count: 10, at: all, memory: 64MiB}]`).up()
	l.expect(2, "rollout --all --window 1am-5am", "is not a window")
	l.expect(2, "rollout --all --window 01:00-05:00 --time-zone Berlin", "is not a time zone")
	l.expect(2, "rollout --all --if-stuck restart", "needs a reason")
	l.expect(2, "rollout r0 r1 --exclude r1", "both named and excluded")
	l.expect(0, "rollout --all --exclude r4 --window 01:00-05:00 --time-zone Asia/Kolkata --at 48h --dry-run", "4 racks", "01:00-05:00 (Asia/Kolkata)", "nothing would begin before")

	first := time.Now().Add(5 * time.Second).Truncate(time.Second).In(must.Get(time.LoadLocation("Asia/Kolkata")))
	order := []string{"rollout", "--all", "--exclude", "r4", "--id", "nights", "--time-zone", "Asia/Kolkata", "--return-within", "12s", "--bandwidth", "1Gbit", "--hard-reset",
		"--run", "sleep 4; " + binary(t) + " lab power cycle $FERRY_HOSTS --for 200ms"}
	for i := range 24 {
		opens := first.Add(time.Duration(i) * period)
		order = append(order, "--window", opens.Format(time.TimeOnly)+"-"+opens.Add(length).Format(time.TimeOnly))
	}
	l.ferry(order...)

	var windows []time.Duration
	for line := range strings.Lines(l.ferry("events", "--json")) {
		var event struct {
			Kind, Outcome string
			Time          time.Time
		}
		must.Do(t, json.Unmarshal([]byte(line), &event))
		since := event.Time.Sub(first)
		if event.Kind != "rollout.claim" || event.Outcome != "done" {
			continue
		}
		if windows = append(windows, since/period); since < 0 || since%period > length {
			t.Errorf("a command has begun %v after the first window opened", since)
		}
	}
	if len(windows) < 4 || len(slices.Compact(windows)) < 2 {
		t.Error("the commands have begun in the windows", windows)
	}
	if hosts := l.ferry("vm", "list"); strings.Count(hosts, " r4h") != 2 {
		t.Error("the excluded rack now has:\n", hosts)
	}
}
