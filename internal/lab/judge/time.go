package judge

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// Instants are Unix nanoseconds, as the clients' millions of requests have them.
const (
	always int64 = 0
	never  int64 = math.MaxInt64 / 2 // with room to add to it

	second = int64(time.Second)
)

// A span is the time from one instant until another.
type span struct{ from, to int64 }

func between(from, to time.Time) span {
	if to.IsZero() {
		return span{from.UnixNano(), never}
	}
	return span{from.UnixNano(), to.UnixNano()}
}

func (s span) length() time.Duration { return time.Duration(max(s.to-s.from, 0)) }
func (s span) empty() bool           { return s.to <= s.from }
func (s span) holds(at int64) bool   { return s.from <= at && at < s.to }
func (s span) within(o span) span    { return span{max(s.from, o.from), min(s.to, o.to)} }
func (s span) overlaps(o span) bool  { return !s.within(o).empty() }

// formatTime gives an instant as the time since the scenario began.
func (c *checker) formatTime(at int64) string {
	return fmt.Sprintf("%.3fs", time.Duration(at-c.judged.from).Seconds())
}

// Millis is a duration as the report gives it.
type Millis float64

func millis(d time.Duration) Millis {
	return Millis(d.Round(time.Microsecond)) / Millis(time.Millisecond)
}

func (m Millis) String() string {
	switch {
	case m >= 10000:
		return fmt.Sprintf("%.1fs", m/1000)
	case m >= 100 || m == Millis(math.Trunc(float64(m))):
		return fmt.Sprintf("%.0fms", m)
	}
	return fmt.Sprintf("%.1fms", m)
}

// A Spread sums up one measure over the moves, by nearest rank.
type Spread struct {
	P50 Millis `json:"p50"`
	P99 Millis `json:"p99"`
	Max Millis `json:"max"`
}

func percentiles(values []Millis) Spread {
	if len(values) == 0 {
		return Spread{}
	}
	slices.Sort(values)
	rank := func(percent int) Millis { return values[(len(values)*percent+99)/100-1] }
	return Spread{rank(50), rank(99), rank(100)}
}

func (s Spread) String() string { return fmt.Sprintf("p50 %s, p99 %s, worst %s", s.P50, s.P99, s.Max) }
