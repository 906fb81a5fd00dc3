package store_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store"
	"github.com/tallowmere/ferry/internal/store/roster"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestRestoredBackupOutranksNewerDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	first := must.Get(c.ledger.Incarnation(t.Context()))
	must.Work(c.ledger.Create(t.Context(), filler(0, first)))
	var backup bytes.Buffer
	must.Get(c.ledger.Backup(t.Context(), &backup))
	must.Work(c.ledger.Create(t.Context(), filler(1, first)))

	config := daemon.Config{Addr: c.addrs[2], Store: c.addrs, Data: c.path("data", 2), Certs: c.path("certs", 2)}
	restore := func() error {
		return store.Restore(t.Context(), must.Get(pki.Load(config.Certs)), config, must.Get(ledger.ParseBackup(backup.Bytes())))
	}
	c.kill(2)
	if restore() == nil {
		t.Error("restored beside members that run")
	}
	c.kill(0)
	c.kill(1)
	must.Work(restore())
	for _, i := range []int{2, 0, 1} {
		c.start(i)
	}
	c.settle()
	if saved, later := must.Get(c.ledger.VM(t.Context(), "filler-0")), must.Get(c.ledger.VM(t.Context(), "filler-1")); !saved.Exists || saved.VM.Incarnation == saved.Incarnation || later.Exists {
		t.Errorf("got %+v and %+v; want the first, stale, and not the second", saved, later)
	}
}

func TestDamagedDisksGiveWayToASoundOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	must.Work(c.ledger.Create(t.Context(), filler(0, must.Get(c.ledger.Incarnation(t.Context())))))
	order := c.settle()
	for i := range 3 {
		c.kill(i)
	}
	for i, pattern := range []string{"kept.json", "replica-*/member/wal/*.wal"} {
		for _, path := range must.Get(filepath.Glob(filepath.Join(c.path("data", order[i+1]), pattern))) {
			must.Work(os.WriteFile(path, bytes.Repeat([]byte("garbage!"), 1000), 0o600))
		}
	}
	for i := range 3 {
		c.start(i)
	}
	c.settle()
	if !must.Get(c.ledger.VM(t.Context(), "filler-0")).Exists {
		t.Error("the record is gone")
	}
}

func TestMemberWithAFullDiskStepsAside(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for i := range 3 {
		c.smallDisk = i == 0
		c.start(i)
	}
	c.settle()
	w := startWriter(c)
	before := w.await()

	// The disk is mounted where only the member sees it.
	hog := fmt.Sprintf("/proc/%d/root%s/hog", c.processes[0].Process.Pid, c.path("data", 0))
	f := must.Get(os.Create(hog))
	for err := error(nil); err == nil; {
		_, err = f.Write(make([]byte, fleet.MiB))
	}
	f.Close()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		report := store.AskAll(t.Context(), c.http, c.addrs)[0]
		if report.Stage == roster.Unfit && strings.Contains(report.Trouble, "is full") {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("got %+v", report)
		}
	}
	w.await()

	must.Work(os.Remove(hog))
	c.settle()
	if after := w.await(); after != before {
		t.Errorf("incarnation %s became %s", before, after)
	}
}

func TestOnlyMembersReachRaft(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	knock := func(config *tls.Config) error {
		client := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
		resp, err := client.Get(daemon.URL(c.addrs[0], fleet.StorePeerPort) + "/members")
		if err == nil {
			defer resp.Body.Close()
			_, err = io.ReadAll(resp.Body)
		}
		return err
	}
	for _, role := range pki.Roles {
		if err := knock(must.Get(c.authority.Identity(role, "x")).ClientTLS(pki.Store, "")); (err == nil) != (role == pki.Store) {
			t.Errorf("%s: %v", role, err)
		}
	}
	if knock(&tls.Config{InsecureSkipVerify: true}) == nil {
		t.Error("got in with no certificate")
	}
}

// Enough is written for etcd to drop the start of its log, so the member that
// rejoins is sent a database. Its disk is then the only one.
func TestStoreBeginsAgainFromASnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	order := c.settle()
	c.kill(order[2])
	incarnation := must.Get(c.ledger.Incarnation(t.Context()))
	const writers, each = 50, 110
	var wg sync.WaitGroup
	for i := range writers {
		wg.Go(func() {
			entry := ledger.Entry{Incarnation: incarnation}
			for entry.VM.Sequence < each {
				next := filler(i, incarnation)
				next.Sequence = entry.VM.Sequence + 1
				if now, _, err := c.ledger.Swap(t.Context(), entry, next); err == nil {
					entry = now
				}
			}
		})
	}
	wg.Wait()
	c.start(order[2])
	c.settle()
	for i := range 3 {
		c.kill(i)
	}
	must.Work(errors.Join(os.RemoveAll(c.path("data", order[0])), os.RemoveAll(c.path("data", order[1]))))
	for i := range 3 {
		c.start(i)
	}
	c.settle()
	for i := range writers {
		if entry := must.Get(c.ledger.VM(t.Context(), filler(i, "").Name)); entry.VM.Sequence != each {
			t.Fatalf("got %+v", entry)
		}
	}
}
