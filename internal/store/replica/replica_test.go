package replica_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/replica"
	"github.com/tallowmere/ferry/internal/store/roster"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A member is one machine's disk and address. Its replicas are real etcds on loopback.
type member struct {
	replica.Disk
	t    *testing.T
	seat roster.Seat
}

func newMember(t *testing.T, authority *pki.Authority) *member {
	certs := t.TempDir()
	must.Do(t, authority.Issue(certs, pki.Store, "store"))
	disk := replica.Disk{Dir: t.TempDir(), Certs: certs, Identity: must.Get(pki.Load(certs))}
	return &member{Disk: disk, t: t, seat: roster.Seat{Addr: storetest.Loopback(), Ticket: "first"}}
}

func soleMember(t *testing.T) *member {
	t.Parallel()
	return newMember(t, must.Get(pki.NewAuthority()))
}

// A running replica is stopped when its test ends, unless the test stops it first.
type running struct {
	*replica.Replica
	t    *testing.T
	stop func()
}

func (m *member) track(r *replica.Replica, err error) running {
	must.Do(m.t, err)
	stop := sync.OnceFunc(r.Stop)
	m.t.Cleanup(stop)
	return running{r, m.t, stop}
}

// found starts a cluster of one, with records written as "key=value".
func (m *member) found(epoch int64, records ...string) running {
	var initial []*ledgerv1.Record
	for _, record := range records {
		key, value, _ := strings.Cut(record, "=")
		initial = append(initial, &ledgerv1.Record{Key: key, Value: []byte(value)})
	}
	m.seat.Ticket, m.seat.Voter = fmt.Sprint("ticket", epoch), true
	return m.track(m.Found(m.t.Context(), roster.Cluster{Incarnation: fmt.Sprint("incarnation", epoch), Epoch: epoch}, m.seat, initial))
}

// salvaged is what a stopped member's disk holds, as "key=value key=value".
func (m *member) salvaged() string { return describe(must.Get(m.Records(m.t.Context()))) }

func describe(records []*ledgerv1.Record) string {
	texts := make([]string, len(records))
	for i, record := range records {
		texts[i] = record.Key + "=" + string(record.Value)
	}
	return strings.Join(texts, " ")
}

func swap(key, old, value string) *ledgerv1.Change {
	return &ledgerv1.Change{Old: &ledgerv1.Record{Key: key, Value: []byte(old)}, Value: []byte(value)}
}

// write reports whether the changes were made.
func (r running) write(changes ...*ledgerv1.Change) bool {
	return must.Get(r.Write(r.t.Context(), changes)) == nil
}

func (r running) read(keys ...string) []*ledgerv1.Record {
	return must.Get(r.Read(r.t.Context(), keys)).Records
}

func TestAWriteIsMadeWhollyOrNotAtAll(t *testing.T) {
	r := soleMember(t).found(1, "a=1", "b=1")
	onlyCompared := &ledgerv1.Change{Old: &ledgerv1.Record{Key: "b", Value: []byte("1")}}
	steps := []struct {
		story   string
		changes []*ledgerv1.Change
		made    bool
		want    string
	}{
		{"the old value matches", []*ledgerv1.Change{swap("a", "1", "2")}, true, "a=2 b=1 c="},
		{"one of two does not", []*ledgerv1.Change{swap("a", "2", "3"), swap("b", "0", "3")}, false, "a=2 b=1 c="},
		{"a key that exists is expected to be absent", []*ledgerv1.Change{swap("a", "", "3")}, false, "a=2 b=1 c="},
		{"an absent key is expected to exist", []*ledgerv1.Change{swap("c", "1", "3")}, false, "a=2 b=1 c="},
		{"an absent key is created", []*ledgerv1.Change{swap("c", "", "1")}, true, "a=2 b=1 c=1"},
		{"a change with no value only compares", []*ledgerv1.Change{swap("a", "2", "3"), onlyCompared}, true, "a=3 b=1 c=1"},
		{"an empty value deletes", []*ledgerv1.Change{swap("c", "1", "")}, true, "a=3 b=1 c="},
		{"a deleted key can be created again", []*ledgerv1.Change{swap("c", "", "2")}, true, "a=3 b=1 c=2"},
	}
	for _, step := range steps {
		if made, got := r.write(step.changes...), describe(r.read("a", "b", "c")); made != step.made || got != step.want {
			t.Fatalf("%s: made is %v and the records are %s, want %v and %s", step.story, made, got, step.made, step.want)
		}
	}
	if found := must.Get(r.Write(t.Context(), []*ledgerv1.Change{swap("a", "1", "9")})); describe(found.Records) != "a=3" || found.Incarnation != "incarnation1" {
		t.Errorf("a write that fails should return what is in its way, and returned %v", found)
	}
}

func TestALateDuplicateFailsOnItsRevisionThoughTheValueIsBack(t *testing.T) {
	r := soleMember(t).found(1, "host=open")
	cordon := &ledgerv1.Change{Old: r.read("host")[0], Value: []byte("cordoned")}
	if !r.write(cordon) || !r.write(swap("host", "cordoned", "open")) {
		t.Fatal("a write with the right revision or value failed")
	}
	if r.write(cordon) {
		t.Error("the duplicate was applied")
	}
}

func TestAScanSeesOneRevisionAcrossItsPages(t *testing.T) {
	const count = 4200 // more than a page
	r := soleMember(t).found(1, "host/a=1", "vm0=1")
	var want []string
	for len(want) < count {
		var changes []*ledgerv1.Change // a few at a time, so that etcd's time limit is far off on a slow machine
		for range 50 {
			key := fmt.Sprintf("vm/%05d", len(want))
			changes, want = append(changes, swap(key, "", "1")), append(want, key+"=1")
		}
		r.write(changes...)
	}
	revision := must.Get(r.Read(t.Context(), nil)).Revision

	var got []*ledgerv1.Record
	pages := 0
	must.Do(t, r.Scan(t.Context(), "vm/", revision, func(page []*ledgerv1.Record) error {
		got, pages = append(got, page...), pages+1
		r.write(swap(fmt.Sprint("vm/added-during-page-", pages), "", "1"))
		return nil
	}))
	if pages < 2 || describe(got) != strings.Join(want, " ") {
		t.Errorf("the scan gave %d records in %d pages, want the %d that there were at first", len(got), pages, count)
	}
}

// A caller allows each page ten seconds, and the member holds it in memory several times over.
func TestAPageOfLargeRecordsIsSmall(t *testing.T) {
	const count = 40
	r := soleMember(t).found(1)
	for i := range count {
		r.write(swap(fmt.Sprint("doc/", i), "", strings.Repeat("x", 256<<10)))
	}
	got := 0
	must.Do(t, r.Scan(t.Context(), "doc/", 0, func(page []*ledgerv1.Record) error {
		if got += len(page); len(page) > count/4 {
			t.Errorf("a page has %d records of 256KiB", len(page))
		}
		return nil
	}))
	if got != count {
		t.Errorf("the scan gave %d records of %d", got, count)
	}
}

// A member reads the revocations fifty times a second, and may leave its cluster in between.
func TestAReplicaThatHasStoppedCanStillBeAsked(t *testing.T) {
	r := soleMember(t).found(1, "revoked=eve")
	r.stop()
	if value := r.Peek(t.Context(), "revoked"); value != nil {
		t.Errorf("it gave %q", value)
	}
	if err := r.Scan(t.Context(), "", 0, func([]*ledgerv1.Record) error { return nil }); err == nil {
		t.Error("a scan succeeded")
	}
}

// A heldContext holds up whoever waits on it, as a busy machine may.
type heldContext struct {
	context.Context
	hold func()
}

func (c heldContext) Done() <-chan struct{} {
	c.hold()
	return c.Context.Done()
}

// Raft has let the reads go on, and they wake up only after the database has been closed.
func TestAReplicaMayStopInTheMiddleOfARead(t *testing.T) {
	r := soleMember(t).found(1, "a=1")
	ctx := heldContext{t.Context(), sync.OnceFunc(func() {
		time.Sleep(200 * time.Millisecond)
		r.stop()
	})}
	var readers sync.WaitGroup
	for range 20 {
		readers.Go(func() {
			if resp, err := r.Read(ctx, []string{"a"}); err == nil {
				t.Errorf("it gave %v", resp.Records)
			}
		})
	}
	readers.Wait()
	r.KV().Rev() // as a watch does
	r.KV().FirstRev()
}

func TestFoundingLoadsMoreThanFitsInOneWrite(t *testing.T) {
	large := strings.Repeat("x", ledgerv1.MaxWriteBytes/6)
	r := soleMember(t).found(1, "a="+large, "b="+large, "c="+large)
	for _, record := range r.read("a", "b", "c") {
		if string(record.Value) != large {
			t.Errorf("%s has %d bytes, want %d", record.Key, len(record.Value), len(large))
		}
	}
}

func TestEveryConfirmedWriteIsSalvagedAfterACrash(t *testing.T) {
	m := soleMember(t)
	r := m.found(1, "count=0", "doomed=1")
	must.Do(t, m.Keep(r.Replica))
	r.write(swap("doomed", "1", ""))
	r.write(swap("count", "wrong", "9")) // is in the log, and must fail again when that is applied

	// etcd flushes its database only now and then, so this early copy stands for
	// the one that a power cut leaves behind its log.
	database := must.Get(filepath.Glob(filepath.Join(m.Dir, "*", "member", "snap", "db")))[0]
	r.Backend().ForceCommit()
	early := must.Get(os.ReadFile(database))
	for i := range 20 {
		r.write(swap("count", fmt.Sprint(i), fmt.Sprint(i+1)), swap("doomed", "", ""))
	}
	r.write(swap("count", "0", "9"))
	r.stop()
	must.Do(t, os.WriteFile(database, early, 0o600))

	for range 2 { // salvaging leaves the disk as it was
		if got := m.salvaged(); got != "count=20" {
			t.Errorf("the disk holds %s", got)
		}
	}
	if position := must.Get(m.Position()); position.Epoch != 1 || position.Index < 23 {
		t.Errorf("after 23 writes the disk is at %+v", position)
	}
}

func TestADiskKeepsItsOldReplicaUntilTheNewOneIsKept(t *testing.T) {
	m := soleMember(t)
	if position := must.Get(m.Position()); position != (roster.Position{}) || m.salvaged() != "" {
		t.Errorf("an empty disk is at %+v", position)
	}
	old := m.found(1, "a=old")
	must.Do(t, m.Keep(old.Replica))
	old.stop()
	before := must.Get(m.Position())

	m.found(2, "a=never kept").stop()
	must.Do(t, m.Tidy())
	if position, got := must.Get(m.Position()), m.salvaged(); position != before || got != "a=old" {
		t.Errorf("the disk was at %+v; it is at %+v, and holds %s", before, position, got)
	}

	kept := m.found(3, "a=new")
	must.Do(t, m.Keep(kept.Replica))
	kept.stop()
	if position, got := must.Get(m.Position()), m.salvaged(); position.Compare(before) <= 0 || got != "a=new" {
		t.Errorf("the disk was at %+v; it is at %+v, and holds %s", before, position, got)
	}
	if replicas := must.Get(filepath.Glob(filepath.Join(m.Dir, "replica-*"))); len(replicas) != 1 {
		t.Errorf("the disk still has %v", replicas)
	}
}

func TestADamagedDiskIsAnErrorAndNeverLooksEmpty(t *testing.T) {
	for pattern, damage := range map[string]string{
		"kept.json":          `{"replica": "../elsewhere", "epoch": 1}`,
		"*/member/wal/*.wal": "not a log",
		"*/member/snap/db":   strings.Repeat("not a database", 4096),
	} {
		t.Run(filepath.Base(pattern), func(t *testing.T) {
			m := soleMember(t)
			r := m.found(1, "a=1")
			must.Do(t, m.Keep(r.Replica))
			r.stop()
			must.Do(t, os.WriteFile(must.Get(filepath.Glob(filepath.Join(m.Dir, pattern)))[0], []byte(damage), 0o600))
			if records, err := m.Records(t.Context()); err == nil {
				t.Errorf("the disk gave %q, and no error", describe(records))
			}
		})
	}
}

func TestALearnerHasEveryEarlierWriteOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	authority := must.Get(pki.NewAuthority())
	first, second := newMember(t, authority), newMember(t, authority)
	leader := first.found(1, "a=1")
	leader.write(swap("b", "", "2"))
	must.Do(t, leader.Reseat(t.Context(), roster.Change{Edit: roster.Add, Seat: second.seat}))
	if seats := leader.Seats(); len(seats) != 2 || !slices.Contains(seats, second.seat) || !leader.Leads() {
		t.Fatalf("the seats are %+v", seats)
	}

	learner := second.track(second.Join(second.seat, roster.Report{Cluster: leader.Cluster, Seats: leader.Seats(), Committed: leader.CommittedIndex()}))
	for !learner.CaughtUp() {
		if learner.Stopped() {
			t.Fatal("the learner has stopped")
		}
		time.Sleep(5 * time.Millisecond)
	}
	if a, b := learner.Peek(t.Context(), "a"), learner.Peek(t.Context(), "b"); string(a) != "1" || string(b) != "2" {
		t.Errorf("the learner has a=%s and b=%s", a, b)
	}

	impostor := second.seat
	impostor.Ticket = "another"
	if leader.Reseat(t.Context(), roster.Change{Edit: roster.Retire, Seat: impostor}) == nil {
		t.Error("a seat was retired by another seat's ticket")
	}
	must.Do(t, leader.Reseat(t.Context(), roster.Change{Edit: roster.Retire, Seat: second.seat}))
	if seats := leader.Seats(); len(seats) != 1 {
		t.Errorf("after retiring one, the seats are %+v", seats)
	}
}

// The records themselves have filled the database, and are then deleted.
func TestAFullDatabaseRecoversByItself(t *testing.T) {
	// The size in use swings by several records, since a commit copies the page that it adds to, and
	// a later one frees the old copy. The reserve, an eighth of the limit, must be far more than that.
	const limit = 16 * fleet.MiB
	replica.LimitDatabase(t, limit)
	r := newMember(t, must.Get(pki.NewAuthority())).found(1)
	write := func(key string, old, value []byte) error {
		_, err := r.Write(t.Context(), []*ledgerv1.Change{{Old: &ledgerv1.Record{Key: key, Value: old}, Value: value}})
		return err
	}
	large, written := make([]byte, 65<<10), 0
	for ; write(fmt.Sprint("large", written), nil, large) == nil; written++ {
		r.KV().Commit()
	}
	for i := 0; r.Backend().SizeInUse() < int64(limit+limit/16); i++ { // to the middle of the reserve
		must.Do(t, write(fmt.Sprint("step", i), nil, large[:20<<10]))
		r.KV().Commit()
	}
	if err := write(ledgerv1.VMPrefix+"new", nil, []byte("{}")); !errors.Is(err, replica.ErrFull) {
		t.Errorf("a new VM in a full store: %v", err)
	}
	must.Do(t, write("event", nil, []byte("an operator deletes a VM")))
	for i := 0; write(fmt.Sprint("small", i), nil, large[:20<<10]) == nil; i++ {
		r.KV().Commit()
	}
	if err := write(ledgerv1.RevokedKey, nil, []byte("a thief")); err != nil {
		t.Errorf("a revocation is refused: %v", err)
	}
	for i := range written {
		must.Do(t, write(fmt.Sprint("large", i), large, []byte{}))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must.Do(t, wait.Until(ctx, func() error {
		return errors.Join(r.TrimHistory(ctx, fleet.GiB), write("ordinary", nil, large))
	}))
}
