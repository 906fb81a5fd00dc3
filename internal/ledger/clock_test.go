package ledger

import (
	"testing"
	"time"
)

func TestCandidateLearnsTheLedgersClock(t *testing.T) {
	const ms, skew = time.Millisecond, 7 * time.Minute
	type read struct {
		at          time.Duration // by the candidate's clock
		id          string
		time, ahead time.Duration
	}
	tests := []struct {
		name  string
		reads []read
		want  time.Duration
	}{
		{"clocks that agree", []read{{0, "a", -200 * ms, 0}, {50 * ms, "b", 40 * ms, 0}}, 0},
		{"a leader that is ahead", []read{{0, "a", skew, 0}, {50 * ms, "b", skew + 50*ms, 0}}, skew},
		{"a leader that is behind", []read{{0, "a", -skew - 200*ms, 0}, {50 * ms, "b", -skew + 50*ms, 0}}, -skew},
		{"a leader that died an hour ago", []read{{0, "a", -time.Hour, 0}, {50 * ms, "a", -time.Hour, 0}}, 0},
		{"a leader that was ahead, and has just died", []read{{0, "a", skew, 0}}, skew},
		{"an old heartbeat, read after a cut", []read{{0, "a", 0, 0}, {time.Hour, "b", time.Minute, 0}}, 0},
		{"its own last term", []read{{0, "a", skew - time.Hour, skew}}, skew},
		{"the first leader, back again", []read{{0, "a", -200 * ms, skew}, {50 * ms, "b", 50 * ms, skew}}, 0},
		{"a damaged heartbeat", []read{{0, "a", skew, skew}, {50 * ms, "", 0, 0}}, skew},
	}
	start := time.Unix(1e9, 0)
	for _, test := range tests {
		var c clock
		for _, r := range test.reads {
			c.hear(heartbeat{ID: r.id, Time: start.Add(r.time), Ahead: r.ahead}, start.Add(r.at), uptime{answered: start.Add(r.at)})
		}
		if c.ahead != test.want {
			t.Errorf("%s: the ledger's clock is taken to be %v ahead, want %v", test.name, c.ahead, test.want)
		}
	}
}

func TestCandidateTellsAHeartbeatsAgeByAMembersUptime(t *testing.T) {
	const day = 24 * time.Hour
	tests := []struct {
		name         string
		boot         string
		lasted, took time.Duration // the member's uptime, which was a day at the heartbeat; and the read
		ahead, doubt time.Duration
	}{
		{"an hour has passed", "a", day + time.Hour, 0, 0, 0},
		{"the clocks were put forward", "a", day + time.Minute, 0, -59 * time.Minute, 0},
		{"the clocks were put back", "a", day + 3*time.Hour, 0, 2 * time.Hour, 0},
		{"the answer was on its way for a minute", "a", day + 59*time.Minute, time.Minute, 0, time.Minute},
		{"the member has rebooted", "b", day + time.Minute, 0, 0, time.Hour},
		{"the member has gone back to a snapshot", "a", time.Minute, 0, 0, time.Hour},
		{"the member tells no uptime", "", 0, 0, 0, time.Hour},
	}
	written := time.Unix(1e9, 0)
	now := written.Add(time.Hour)
	for _, test := range tests {
		var c clock
		c.hear(heartbeat{ID: "x", Time: written, Uptimes: map[string]time.Duration{"a": day}}, now.Add(-test.took), uptime{test.boot, test.lasted, now})
		if o := c.offset(); o.ahead != test.ahead || o.doubt != test.doubt {
			t.Errorf("%s: the ledger's clock is taken to be %v ahead, with %v of doubt", test.name, o.ahead, o.doubt)
		}
	}
}
