package store_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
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
		id := must.Get(pki.Load(config.Certs))
		return store.Restore(t.Context(), id, config, must.Get(ledger.ParseBackup(backup.Bytes(), id)))
	}
	stranger := must.Get(must.Get(pki.NewAuthority()).Identity(pki.Store, "store0"))
	if _, err := ledger.ParseBackup(backup.Bytes(), stranger); err == nil {
		t.Error("another cluster accepted the backup")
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

// A thief who has copied a member's key can dial Raft's port from anywhere.
func TestRaftTurnsAwayARevokedMember(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	thief := must.Get(c.authority.Identity(pki.Store, "stolen"))
	dial := func() (*tls.Conn, error) {
		return tls.Dial("tcp", netip.AddrPortFrom(c.addrs[0], fleet.StorePeerPort).String(), thief.ClientTLS(pki.Store, ""))
	}
	listsMembers := func(conn *tls.Conn) bool {
		fmt.Fprint(conn, "GET /members HTTP/1.1\r\nHost: store\r\n\r\n")
		resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			return false
		}
		defer resp.Body.Close()
		return resp.StatusCode == http.StatusOK
	}
	open := must.Get(dial())
	defer open.Close()
	if !listsMembers(open) {
		t.Fatal("a member cannot reach Raft")
	}

	must.Do(t, c.ledger.Revoke(t.Context(), thief.Peer))
	for deadline := time.Now().Add(time.Minute); listsMembers(open); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the revoked member's connection stays open")
		}
	}
	if again, err := dial(); err == nil && listsMembers(again) {
		t.Error("the revoked member can connect again")
	}
}

// Raft also dials its peers, so turning a revoked member away is not enough. Here
// the revoked member runs on, and the others must stop listening to it.
func TestTheStoreGoesOnWithoutARevokedMember(t *testing.T) {
	t.Parallel()
	for role, place := range map[string]int{"leader": 0, "follower": 1} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			revoked := c.settle()[place]
			holder := pki.Peer{Role: pki.Store, Name: fmt.Sprint("store", revoked)}
			must.Do(t, c.ledger.PutDocument(t.Context(), "kept", []byte("yes")))
			// The leader's answer may be lost: the client hangs up on it once it is revoked.
			c.ledger.Revoke(t.Context(), holder)

			unseated := func(a store.Answer) bool {
				return a.Serving() && !slices.ContainsFunc(a.Seats, func(s roster.Seat) bool { return s.Addr == c.addrs[revoked] })
			}
			others := slices.Delete(slices.Clone(c.addrs), revoked, revoked+1)
			for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
				if answers := store.AskAll(t.Context(), c.http, others); unseated(answers[0]) && unseated(answers[1]) {
					break
				} else if time.Now().After(deadline) {
					t.Fatalf("the revoked member keeps its seat: %v", answers[0].Seats)
				}
			}

			// It comes back with a new certificate, as after `ferry join`.
			c.kill(revoked)
			request := pki.NewRequest()
			certificate := must.Get(c.authority.Sign(pki.Grant{Peer: holder, Generation: must.Get(c.ledger.Revocations(t.Context())).Generation(holder)}, request.PublicKey()))
			must.Do(t, request.Save(c.path("certs", revoked), certificate))
			c.start(revoked)
			c.settle()
			if value, err := c.ledger.Document(t.Context(), "kept"); string(value) != "yes" {
				t.Errorf("a confirmed write is lost: %q, %v", value, err)
			}
		})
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
