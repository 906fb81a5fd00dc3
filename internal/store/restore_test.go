package store_test

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store"
	"github.com/tallowmere/ferry/internal/store/replica"
	"github.com/tallowmere/ferry/internal/store/roster"
	"github.com/tallowmere/ferry/internal/system/knownbug"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestARestoreHoldsIfTheOtherMembersStartFirst(t *testing.T) {
	t.Parallel()
	t.Run("and wait", func(t *testing.T) { restoreLast(t, (*cluster).waitsFor) })
	t.Run("and are told not to wait", func(t *testing.T) { restoreLast(t, (*cluster).waive) })
}

func restoreLast(t *testing.T, meanwhile func(*cluster, ...int)) {
	t.Parallel()
	c := startCluster(t, 3)
	incarnation := must.Get(c.ledger.Incarnation(t.Context()))
	must.Work(c.ledger.Create(t.Context(), filler(0, incarnation)))
	var backup bytes.Buffer
	must.Get(c.ledger.Backup(t.Context(), &backup))
	must.Work(c.ledger.Create(t.Context(), filler(1, incarnation)))
	for i := range 3 {
		c.kill(i)
	}
	config := daemon.Config{Addr: c.addrs[2], Store: c.addrs, Data: c.path("data", 2), Certs: c.path("certs", 2)}
	id := must.Get(pki.Load(config.Certs))
	must.Work(store.Restore(t.Context(), id, config, must.Get(ledger.ParseBackup(backup.Bytes(), id))))

	shell("cp -a --sparse=always %s %s", c.path("data", 2), c.path("copy", 2))
	c.start(0)
	c.start(1)
	meanwhile(c, 2)
	c.start(2)
	c.settle()
	if !must.Get(c.ledger.VM(t.Context(), "filler-0")).Exists || must.Get(c.ledger.VM(t.Context(), "filler-1")).Exists {
		t.Fatal("the store does not hold the backup")
	}
	if len(must.Get(c.ledger.Documents(t.Context(), ledgerv1.RestoreMark))) != 1 {
		t.Error("nothing tells the controllers that the records are a backup's")
	}

	// The restore takes effect once.
	must.Work(c.ledger.Create(t.Context(), filler(2, must.Get(c.ledger.Incarnation(t.Context())))))
	c.kill(2)
	c.start(2)
	c.settle()
	if !must.Get(c.ledger.VM(t.Context(), "filler-2")).Exists {
		t.Error("restarting the member restored the backup again")
	}

	// So it does if the member's disk goes back to the moment of the restore.
	c.play("kill 0 1", []int{0, 1, 2}, nil)
	c.play("rewind 2", []int{0, 1, 2}, nil)
	c.play("start 0 1 2", []int{0, 1, 2}, nil)
	c.settle()
	if !must.Get(c.ledger.VM(t.Context(), "filler-2")).Exists {
		t.Error("one old disk restored the backup again")
	}
}

func TestARestoreHoldsThoughTheClockIsBehindAnEarlierOne(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, 93, "the restore was ignored")
	defer bug.End()
	c := newCluster(t, 3)
	config := daemon.Config{Addr: c.addrs[2], Store: c.addrs, Data: c.path("data", 2), Certs: c.path("certs", 2)}
	id := must.Get(pki.Load(config.Certs))

	// The earlier restore, by a clock that is a day ahead.
	must.Work(os.MkdirAll(config.Data, 0o700))
	disk, tomorrow := replica.Disk{Dir: config.Data, Certs: config.Certs, Identity: id}, time.Now().Add(24*time.Hour)
	earlier := must.Get(disk.Found(t.Context(), roster.Cluster{Incarnation: "earlier", Epoch: tomorrow.UnixMilli()}, roster.Seat{Addr: config.Addr, Ticket: "earlier"}, nil))
	earlier.Stop()
	must.Work(disk.KeepRestored(earlier))
	all := []int{0, 1, 2}
	c.play("start 0 1 2", all, nil)
	c.settle()

	var backup bytes.Buffer
	must.Get(c.ledger.Backup(t.Context(), &backup))
	must.Work(c.ledger.Create(t.Context(), filler(0, must.Get(c.ledger.Incarnation(t.Context())))))
	c.play("kill 0 1 2", all, nil)
	must.Work(os.RemoveAll(config.Data))
	must.Work(store.Restore(t.Context(), id, config, must.Get(ledger.ParseBackup(backup.Bytes(), id))))
	c.play("start 0 1 2", all, nil)
	c.settle()
	if must.Get(c.ledger.VM(t.Context(), "filler-0")).Exists {
		bug.Errorf("the restore was ignored")
	}
}
