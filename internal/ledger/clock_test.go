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
			c.hear(heartbeat{r.id, start.Add(r.time), r.ahead}, start.Add(r.at), start.Add(r.at))
		}
		if c.ahead != test.want {
			t.Errorf("%s: the ledger's clock is taken to be %v ahead, want %v", test.name, c.ahead, test.want)
		}
	}
}
