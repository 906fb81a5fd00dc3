package disk

import (
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestTheLogHasEveryBlockOfAWriteAndShowsItsOwnGaps(t *testing.T) {
	d, sector := openRaw(t, make([]byte, 1<<20), false)
	first := d.TakeWrites()
	must.Do(t, d.write(0, sector, 5*LogBlockSize))
	d.logWrite(2*LogBlockSize-1, 2)
	second := d.TakeWrites()
	if slices.Sort(second.Blocks); second.Log != first.Log || second.Take != first.Take+1 || !slices.Equal(second.Blocks, []int64{1, 2, 5}) {
		t.Errorf("after %+v came %+v", first, second)
	}
	d.logWrite(0, (maxTakenBlocks+1)*LogBlockSize)
	if most, rest := d.TakeWrites(), d.TakeWrites(); !most.More || rest.More || len(most.Blocks)+len(rest.Blocks) != maxTakenBlocks+1 {
		t.Errorf("a long log came as %d blocks and %d", len(most.Blocks), len(rest.Blocks))
	}
	if d.logWrite(0, (maxLoggedBlocks+1)*LogBlockSize); d.TakeWrites().Log == first.Log {
		t.Error("a log that overflowed passes for whole")
	}
}
