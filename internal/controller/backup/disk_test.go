package backup

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/ferry/internal/controller/recovery"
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
		backup := &Backup{disk: WithTimeout(frozen)}
		backup.remember(memory{Checkpoint: recovery.Checkpoint{Count: 1}})
		backup.remember(memory{Checkpoint: recovery.Checkpoint{Count: 2}})
		if saves := frozen.saves.Load(); !backup.unsaved || saves != 1 {
			t.Errorf("%d saves have begun, and the memory is unsaved: %v", saves, backup.unsaved)
		}
		close(frozen.thawed)
		synctest.Wait()
		if backup.remember(memory{Checkpoint: recovery.Checkpoint{Count: 2}}); backup.unsaved || frozen.saves.Load() != 2 {
			t.Error("the memory was not saved once the disk answered")
		}
	})
}

type slowDisk struct{ Disk }

func (slowDisk) Save([]byte) error {
	time.Sleep(saveTimeout + time.Second)
	return nil
}

// Each further save would hold up the commands that wait for the state.
func TestASlowDiskIsNotGivenTheSameListAgainAndAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backup := &Backup{disk: WithTimeout(slowDisk{})}
		for range 2 {
			backup.remember(memory{Checkpoint: recovery.Checkpoint{Count: 1}})
			time.Sleep(saveTimeout)
		}
		if backup.unsaved {
			t.Error("a save that ended late was not counted")
		}
	})
}
