package job

import (
	"fmt"
	"math"
	"testing"
	"time"
)

func TestOnlyWidespreadFailuresLimitTheOpenMoves(t *testing.T) {
	const open, unlimited = 400, math.MaxInt32
	tests := []struct {
		name                         string
		sources, destinations, moved int
		want                         [3]int // after one period of that, after ten, and a minute later
	}{
		{"a source has died", 1, 40, 0, [3]int{unlimited, unlimited, unlimited}},
		{"three destinations flap", 40, 3, 0, [3]int{unlimited, unlimited, unlimited}},
		{"a few fail among many", 40, 40, 400, [3]int{unlimited, unlimited, unlimited}},
		{"all are overloaded", 40, 40, 20, [3]int{open / 2, minOpenMoves, unlimited}},
	}
	for _, test := range tests {
		var (
			limit throttle
			now   = time.Unix(1e9, 0)
			seen  []int
		)
		for period := range 40 {
			for i := 0; i < 40 && period < 10; i++ {
				limit.noteFailure(fmt.Sprint(i%test.sources), fmt.Sprint(i%test.destinations))
			}
			limit.moved, now = test.moved, now.Add(throttlePeriod)
			seen = append(seen, limit.review(func() int { return open }, now))
		}
		if got := [3]int{seen[0], seen[9], seen[39]}; got != test.want {
			t.Errorf("%s: the limits are %v, want %v", test.name, got, test.want)
		}
	}
}
