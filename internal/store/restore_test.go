package store_test

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store"
	"github.com/tallowmere/ferry/internal/store/replica"
	"github.com/tallowmere/ferry/internal/store/roster"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestARestoreHoldsIfTheOtherMembersStartFirst(t *testing.T) {
	t.Parallel()
	t.Run("and wait", func(t *testing.T) { restoreLast(t, func(c *cluster, _ []byte) { c.waitsFor(2) }) })
	t.Run("and are told not to wait, once it is repeated", func(t *testing.T) { restoreLast(t, goOnAndRestoreAgain) })
}

// goOnAndRestoreAgain begins without the restored member, whose backup must then overrule no write until it is restored again.
func goOnAndRestoreAgain(c *cluster, backup []byte) {
	c.waive(2)
	c.settle()
	must.Work(c.ledger.Create(c.Context(), filler(3, must.Get(c.ledger.Incarnation(c.Context())))))
	advises := func(advice string) func() bool {
		return func() bool {
			answer := store.AskAll(c.Context(), c.http, c.addrs)[2]
			if answer.Serving() {
				c.Fatal("the backup has overruled a confirmed write, or has been dropped")
			}
			return strings.Contains(answer.Trouble, advice)
		}
	}
	c.start(2)
	c.until("the restored member to stay out", advises("this member holds a backup"))
	if !must.Get(c.ledger.VM(c.Context(), "filler-3")).Exists {
		c.Fatal("a confirmed write is lost")
	}
	c.playAll("kill 0 1 2", "start 0 1 2")
	c.until("the store to ask for the restore again", advises("restore again at "+c.addrs[2].String()))

	c.playAll("kill 0 1 2")
	c.restore(2, backup)
	c.playAll("start 0 1")
}

func restoreLast(t *testing.T, meanwhile func(c *cluster, backup []byte)) {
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
	meanwhile(c, backup.Bytes())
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

// afterAFastRestore stops a store that was restored by a clock that is a day ahead. It has filler-0, and the backup has not.
func afterAFastRestore(t *testing.T) (c *cluster, backup []byte) {
	c = newCluster(t, 3)
	id := must.Get(pki.Load(c.path("certs", 2)))
	must.Work(os.MkdirAll(c.path("data", 2), 0o700))
	disk, tomorrow := replica.Disk{Dir: c.path("data", 2), Certs: c.path("certs", 2), Identity: id}, time.Now().Add(24*time.Hour)
	earlier := must.Get(disk.Found(t.Context(), roster.Cluster{Incarnation: "earlier", Epoch: tomorrow.UnixMilli()}, roster.Seat{Addr: c.addrs[2], Ticket: "earlier"}, nil))
	earlier.Stop()
	must.Work(disk.KeepRestored(earlier))
	c.playAll("start 0 1 2", "settle")

	var file bytes.Buffer
	must.Get(c.ledger.Backup(t.Context(), &file))
	must.Work(c.ledger.Create(t.Context(), filler(0, must.Get(c.ledger.Incarnation(t.Context())))))
	c.playAll("kill 0 1 2")
	return c, file.Bytes()
}

func (c *cluster) playAll(steps ...string) {
	for _, step := range steps {
		c.play(step, []int{0, 1, 2}, nil)
	}
}

func (c *cluster) restore(i int, backup []byte) {
	config := daemon.Config{Addr: c.addrs[i], Store: c.addrs, Data: c.path("data", i), Certs: c.path("certs", i)}
	id := must.Get(pki.Load(config.Certs))
	must.Work(store.Restore(c.Context(), id, config, must.Get(ledger.ParseBackup(backup, id))))
}

func TestARestoreHoldsThoughTheClockIsBehindAnEarlierOne(t *testing.T) {
	t.Parallel()
	c, backup := afterAFastRestore(t)
	c.playAll("wipe 2")
	c.restore(2, backup)
	shell("cp -a --sparse=always %s %s", c.path("data", 2), c.path("copy", 2))
	c.playAll("start 0 1 2", "settle")
	if must.Get(c.ledger.VM(t.Context(), "filler-0")).Exists {
		t.Fatal("the restore was ignored")
	}

	// After one more restore, an old copy of that disk neither overrules a write nor holds the store up.
	c.playAll("kill 0 1 2", "wipe 1")
	c.restore(1, backup)
	c.playAll("start 0 1 2", "settle")
	must.Work(c.ledger.Create(t.Context(), filler(1, must.Get(c.ledger.Incarnation(t.Context())))))
	c.playAll("kill 0 1", "rewind 2", "start 0 1 2", "settle")
	if !must.Get(c.ledger.VM(t.Context(), "filler-1")).Exists {
		t.Error("an old copy of an earlier restore has overruled a confirmed write")
	}
}

func TestARestoreOnANewMachineWithASlowClockIsNotIgnored(t *testing.T) {
	t.Parallel()
	c, backup := afterAFastRestore(t)
	c.playAll("wipe 2")
	must.Work(os.RemoveAll(c.path("certs", 2)))
	must.Work(c.authority.Issue(c.path("certs", 2), pki.Store, "store2"))
	c.restore(2, backup)
	c.playAll("start 0 1 2")
	c.until("every member to ask for the restore again", func() bool {
		return !slices.ContainsFunc(store.AskAll(t.Context(), c.http, c.addrs), func(a store.Answer) bool {
			if a.Serving() {
				t.Fatal("the restore was ignored")
			}
			return !strings.Contains(a.Trouble, "restore again at "+c.addrs[2].String())
		})
	})

	c.playAll("kill 0 1 2")
	c.restore(2, backup)
	c.playAll("start 0 1 2", "settle")
	if must.Get(c.ledger.VM(t.Context(), "filler-0")).Exists {
		t.Error("the second restore was ignored")
	}
}

func TestARestoreByAFastClockOverrulesNoWriteThatWasConfirmedWithoutIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	must.Work(c.ledger.Create(t.Context(), filler(0, must.Get(c.ledger.Incarnation(t.Context())))))
	var backup bytes.Buffer
	must.Get(c.ledger.Backup(t.Context(), &backup))
	c.playAll("kill 0 1 2")

	disk := replica.Disk{Dir: c.path("data", 2), Certs: c.path("certs", 2), Identity: must.Get(pki.Load(c.path("certs", 2)))}
	tomorrow := time.Now().Add(24 * time.Hour).UnixMilli()
	origin := roster.Position{Restore: roster.Restore{Name: "fast", At: tomorrow, Digest: "empty", On: c.addrs[2]}}
	fast := must.Get(disk.Found(t.Context(), roster.Cluster{Incarnation: "fast", Epoch: tomorrow, Origin: origin}, roster.Seat{Addr: c.addrs[2], Ticket: "fast"}, nil))
	fast.Stop()
	must.Work(disk.KeepRestored(fast))

	c.playAll("start 0 1")
	goOnAndRestoreAgain(c, backup.Bytes())
	c.playAll("start 2", "settle")
	if !must.Get(c.ledger.VM(t.Context(), "filler-0")).Exists || must.Get(c.ledger.VM(t.Context(), "filler-3")).Exists {
		t.Error("the restore that followed the waiver was ignored")
	}
}
