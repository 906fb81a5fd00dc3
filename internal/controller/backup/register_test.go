package backup

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

// A later line may reach the disk without an earlier one, which may have been a deletion.
func TestADamagedRegisterDoesNotPassForCurrent(t *testing.T) {
	file := File(filepath.Join(t.TempDir(), "vms.jsonl"))
	must.Do(t, file.Save([]byte(`{"vm":{"name":"db"}}`+"\n"+`{"vm":{"name":"web"}}`+"\n"+`{"last_deletion":1}`+"\n")))
	must.Do(t, file.Append([]byte(`{"gone":"web"}`+"\n"+`{"last_deletion":2}`+"\n")))
	must.Do(t, file.Append([]byte("\x00\x00\x00\n"+`{"last_deletion":3}`+"\n")))
	loaded, err := (&register{log: file}).load()
	vms, lastDeletion := loaded.VMs, loaded.LastDeletion
	if _, kept := vms["db"]; err != nil || !kept || len(vms) != 1 || lastDeletion != 2 {
		t.Errorf("the register has %v, as of deletion %d: %v", vms, lastDeletion, err)
	}
}

func TestARegisterOnAFrozenDiskIsWaitedForOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r register
		began, thawed := time.Now(), make(chan struct{})
		for range 3 {
			r.work(saveTimeout, func() { <-thawed })
		}
		if waited := time.Since(began); waited != saveTimeout {
			t.Errorf("three saves took %v", waited)
		}
		close(thawed)
		if synctest.Wait(); !r.work(saveTimeout, func() {}) {
			t.Error("the disk is not used again")
		}
	})
}
