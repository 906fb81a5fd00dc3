package qemubench

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/lab/record"
)

const ms = int64(time.Millisecond)

func TestWhatAClientSaw(t *testing.T) {
	tests := []struct {
		name     string
		guest    func(sent int64) record.Reply // times in milliseconds
		silence  float64
		lost     int
		slowdown float64
	}{
		{"requests wait through a pause", func(sent int64) record.Reply {
			if sent >= 100 && sent < 120 {
				return record.Reply{At: 120}
			}
			return record.Reply{At: sent}
		}, 21, 0, 0},
		{"the guest dies", func(sent int64) record.Reply {
			if sent > 2500 {
				return record.Reply{}
			}
			return record.Reply{At: sent}
		}, 500, 500, 0},
		{"it writes nothing for a quarter of a second", func(sent int64) record.Reply {
			return record.Reply{At: sent, Due: uint64(sent), Done: uint64(sent - min(max(sent-1500, 0), 250))}
		}, 1, 0, 0.25},
	}
	for _, test := range tests {
		var requests []record.Request
		for sent := int64(1); sent <= 3000; sent++ {
			reply := test.guest(sent)
			reply.At *= ms
			requests = append(requests, record.Request{Sent: sent * ms, Reply: reply})
		}
		var r Result
		r.add(requests, 0, 3000*ms)
		if r.Silences[0] != test.silence || r.Lost != test.lost || math.Abs(r.Slowdown-test.slowdown) > 1e-9 {
			t.Errorf("%s: got %+v", test.name, r)
		}
	}
}

func TestTheTableShowsEveryRun(t *testing.T) {
	table := Table([]Result{
		{"busy", "ferry", 2, 2, 1.5, []float64{10, 20}, 0, 0.1, 1.25, 0, false, false},
		{"busy", "qemu", 2, 0, 60, []float64{1, 1}, 0, 0, 0, 0, false, true},
		{"busy", "ferry", 2, 1, 2.5, []float64{30, 90}, 3, 0.3, 1.5, 0, false, false},
	})
	if row := strings.Join(strings.Fields(strings.Split(table, "\n")[1]), " "); row != "busy ferry 3/4 1.5 2.5 25 90 3 0.30 1.25 1.50" {
		t.Errorf("got\n%s", table)
	}
}
