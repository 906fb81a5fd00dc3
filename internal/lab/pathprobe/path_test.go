package pathprobe

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/lab/record"
)

func TestWhatCountsAsAStall(t *testing.T) {
	const ms, lost = int64(time.Millisecond), -1
	const clockAhead = int64(7 * time.Minute)
	// A story gives the times at which a datagram that was due at a time was sent and arrived.
	tests := []struct {
		name   string
		story  func(due int64) (sent, arrived int64)
		stalls int
		want   record.Stall
	}{
		{name: "a steady path", story: func(due int64) (int64, int64) { return due, due + ms }},
		{name: "clocks that drift", story: func(due int64) (int64, int64) { return due, due + due/5000 }},
		{"a path that stops for a second", func(due int64) (int64, int64) {
			if due >= 1000*ms && due < 2000*ms {
				return due, 2000 * ms
			}
			return due, due
		}, 1, record.Stall{Held: time.Second}},
		{"a queue that grows without any gap", func(due int64) (int64, int64) {
			if due >= 1000*ms && due <= 2000*ms {
				return due, due + (due-1000*ms)/10
			}
			if due > 2000*ms {
				return due, max(due, 2100*ms)
			}
			return due, due
		}, 1, record.Stall{Held: 100 * time.Millisecond}},
		{"one lost datagram", func(due int64) (int64, int64) {
			if due == 1000*ms {
				return due, lost
			}
			return due, due
		}, 1, record.Stall{Lost: 1}},
		{"a sender that stops, which it records itself", func(due int64) (int64, int64) {
			if due >= 1000*ms {
				due += 60 * ms
			}
			return due, due
		}, 0, record.Stall{}},
	}
	for _, test := range tests {
		var stalls []record.Stall
		p := path{interval: 10 * time.Millisecond, stalled: func(s record.Stall) { stalls = append(stalls, s) }}
		for number := int64(1); number < 100_000; number++ {
			if sent, arrived := test.story(number * 10 * ms); arrived != lost {
				p.hear(datagram{uint64(number), sent, arrived + clockAhead})
			}
		}
		if len(stalls) != test.stalls {
			t.Errorf("%s: got %d stalls, want %d", test.name, len(stalls), test.stalls)
			continue
		}
		for _, got := range stalls {
			if (got.Held-test.want.Held).Abs() > time.Millisecond || got.Lost != test.want.Lost {
				t.Errorf("%s: got %+v, want %+v", test.name, got, test.want)
			}
		}
	}
}
