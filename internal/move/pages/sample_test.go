package pages

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

func TestASamplerTellsABurstFromASweep(t *testing.T) {
	const size, eighth = 64 * fleet.GiB, int(8 * fleet.GiB / page)
	tests := []struct {
		name    string
		written func(period int) memory.Span
		want    fleet.Bytes // in the last period
	}{
		{"half of the memory", func(int) memory.Span { return memory.Span{End: 4 * eighth} }, size / 2},
		{"one sixteenth, again and again", func(int) memory.Span { return memory.Span{End: eighth / 2} }, size / 16},
		{"a sweep", func(i int) memory.Span { return memory.Span{First: i * eighth / 2, End: (i + 1) * eighth / 2} }, 16 * fleet.MiB},
	}
	for _, test := range tests {
		sampler := NewHistorySampler(size)
		for period := range 4 {
			written := test.written(period)
			got, valid, _ := sampler.Sample(func(window memory.Span, runs []memory.Span) ([]memory.Span, error) {
				if written.First <= window.First && window.End <= written.End {
					runs = append(runs, window)
				}
				return runs, nil
			})
			if valid != (period > 0) || period == 3 && got != test.want {
				t.Errorf("%s: sample %d is %v, and valid is %v", test.name, period, got, valid)
			}
		}
	}
}
