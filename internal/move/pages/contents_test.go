package pages

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/compress"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestContentsShowHowFastACopyGoesStale(t *testing.T) {
	const size = 64 * fleet.MiB
	region := launch(t, standin(size, fleet.Workload{}), true).Memory()
	contents, now := NewContents(region), time.Unix(1, 0)
	for minute := range 33 {
		// The VM boots, and then changes half of each page in the next thirty-second of its memory.
		written, length := region.Whole(), page
		if minute > 1 {
			written.First = minute % 32 * region.Pages() / 32
			written.End, length = written.First+region.Pages()/32, page/2
		}
		for index := written.First; index < written.End; index++ {
			must.Get(region.File.WriteAt(pageOf(byte(1 + minute))[:length], int64(index)*page))
		}
		must.Do(t, contents.Sample(now.Add(time.Duration(minute)*time.Minute)))
		if minute < 2 && contents.LongCurve() != nil {
			t.Error("a VM that has just booted has a long curve")
		}
	}
	curve := contents.LongCurve()
	if last := curve[len(curve)-1]; len(curve) != 6 || last.Within != 16*time.Minute || last.Written != size/4 || curve[1].Written != size/64 {
		t.Errorf("the curve is %v", curve)
	}
}

func TestContentsForecastTheBytesOnTheWire(t *testing.T) {
	for _, fill := range []fleet.Fill{{}, {Text: 1}, {Zero: 0.5, Text: 0.5}} {
		p := join(t, standin(16*fleet.MiB, fleet.Workload{Fill: fill}))
		ratio := NewContents(p.from.Memory()).Ratio()
		p.sender.Compress(compress.NewBudget(1000))
		p.sender.Limit(fleet.Rate(30/ratio/ratio) * fleet.MBps) // slow enough for Zstd on a crowded machine
		must.Do(t, p.sender.Cold(t.Context(), func() {}))
		p.finish(t)
		if got := float64(p.sender.Sent()) / float64(p.sender.Wire()); got < ratio*0.75 || got > ratio*1.25 || (fill.Text > 0) != (got > 2) {
			t.Errorf("%+v shrank %.2f times, and its sample %.2f", fill, got, ratio)
		}
	}
}
