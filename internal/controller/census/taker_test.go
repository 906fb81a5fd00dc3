package census

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type frozenDisk struct {
	Disk
	thawed chan struct{}
	saves  atomic.Int32
}

func (d *frozenDisk) Save([]byte) error {
	d.saves.Add(1)
	<-d.thawed
	return nil
}

func TestAFrozenDiskDoesNotHoldUpTheController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frozen := &frozenDisk{thawed: make(chan struct{})}
		taker := &Taker{disk: WithTimeout(frozen)}
		taker.remember(memory{Count: 1})
		taker.remember(memory{Count: 2})
		if saves := frozen.saves.Load(); !taker.unsaved || saves != 1 {
			t.Errorf("%d saves have begun, and the memory is unsaved: %v", saves, taker.unsaved)
		}
		close(frozen.thawed)
		synctest.Wait()
		if taker.remember(memory{Count: 2}); taker.unsaved || frozen.saves.Load() != 2 {
			t.Error("the memory was not saved once the disk answered")
		}
	})
}

type slowDisk struct{ Disk }

func (slowDisk) Save([]byte) error {
	time.Sleep(saveTimeout + time.Second)
	return nil
}

// Each further save would hold up the commands that wait for the census.
func TestASlowDiskIsNotGivenTheSameListAgainAndAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		taker := &Taker{disk: WithTimeout(slowDisk{})}
		for range 2 {
			taker.remember(memory{Count: 1})
			time.Sleep(saveTimeout)
		}
		if taker.unsaved {
			t.Error("a save that ended late was not counted")
		}
	})
}
