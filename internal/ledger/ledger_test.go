package ledger_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

func start(t *testing.T) (*storetest.Store, *ledger.Client, string) {
	t.Parallel()
	s := storetest.Start(t)
	client := s.Client(pki.Controller, "c0")
	return s, client, must.Get(client.Incarnation(t.Context()))
}

func vm(i int, incarnation string) fleet.VM {
	nic := fleet.NIC{VNI: 1, MAC: fleet.MAC{2, 0, 0, 0, byte(i >> 8), byte(i)}}
	return fleet.VM{Spec: fleet.Spec{Name: fmt.Sprint("db-", i), NIC: nic}, Host: "a", Sequence: 1, Incarnation: incarnation}
}

func TestOneOfManySwapsWins(t *testing.T) {
	_, client, incarnation := start(t)
	must.Work(client.Create(t.Context(), vm(0, incarnation)))
	old := must.Get(client.VM(t.Context(), "db-0"))

	var wins atomic.Int32
	var racers sync.WaitGroup
	seen := make([]ledger.Entry, 20)
	for i := range seen {
		racers.Go(func() {
			next := old.VM
			next.Host = fmt.Sprint("h", i)
			now, swapped, err := client.Swap(t.Context(), old, next)
			must.Work(err)
			seen[i] = now
			if swapped {
				wins.Add(1)
			}
		})
	}
	racers.Wait()
	if wins.Load() != 1 || len(slices.Compact(seen)) != 1 {
		t.Errorf("%d swaps won, and the racers saw %v", wins.Load(), seen)
	}
	if _, swapped, _ := client.Swap(t.Context(), old, seen[0].VM); !swapped {
		t.Error("a repeat of the winner's swap was told that it lost")
	}
}

func TestSwapFailsUnderAnotherIncarnation(t *testing.T) {
	s, client, first := start(t)
	must.Work(client.Create(t.Context(), vm(0, first)))
	old := must.Get(client.VM(t.Context(), "db-0"))
	news := make(chan string)
	go func() { news <- must.Get(client.NextIncarnation(t.Context(), first)) }()
	s.Restart()

	next := old.VM
	next.Sequence++
	now, swapped, err := client.Swap(t.Context(), old, next)
	if second := <-news; err != nil || swapped || now.VM != old.VM || now.VM.Incarnation == second || now.Incarnation != second {
		t.Errorf("got %+v, %v, %v; want the old record, stale under %s", now, swapped, err, second)
	}
}

func TestSilentMemberIsPassedOver(t *testing.T) {
	s, _, incarnation := start(t)
	silent := netip.MustParseAddr("127.0.0.1")
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if strings.HasPrefix(address, "127.0.0.1:") {
			ours, theirs := net.Pipe()
			go io.Copy(io.Discard, theirs)
			return ours, nil
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	client := ledger.OpenVia(dial, s.Identity(pki.Controller, "c0"), []netip.Addr{silent, s.Addrs[0]})
	defer client.Close()
	if _, swapped, err := client.Swap(t.Context(), ledger.Entry{Incarnation: incarnation}, vm(0, incarnation)); !swapped {
		t.Errorf("not swapped: %v", err)
	}
}

func TestDeletedVMStaysDeleted(t *testing.T) {
	_, client, incarnation := start(t)
	db := vm(0, incarnation)
	must.Work(client.Create(t.Context(), db))
	must.Work(client.Create(t.Context(), db))
	twin := db
	twin.Host = "b"
	if err := client.Create(t.Context(), twin); !errors.Is(err, ledger.ErrExists) {
		t.Errorf("a second VM of one name: %v", err)
	}
	if _, deleted, err := client.Delete(t.Context(), must.Get(client.VM(t.Context(), db.Name))); !deleted {
		t.Fatalf("not deleted: %v", err)
	}
	if err := client.Create(t.Context(), db); err == nil {
		t.Error("a late duplicate of its creation brought it back")
	}
	db.Sequence = must.Get(client.Tombstone(t.Context(), db.NIC)).Sequence + 1
	if err := client.Create(t.Context(), db); err != nil {
		t.Errorf("its MAC cannot be used again: %v", err)
	}
}

func TestRegisteringKeepsTheCordonAndTheRack(t *testing.T) {
	s, client, _ := start(t)
	agent := s.Client(pki.Host, "a")
	must.Work(agent.RegisterHost(t.Context(), fleet.Host{Name: "a", Rack: "r0", Addr: s.Addrs[0]}))
	must.Work(client.UpdateHosts(t.Context(), []string{"a"}, func(h *fleet.Host) { h.Cordoned = true }))
	must.Work(agent.RegisterHost(t.Context(), fleet.Host{Name: "a", Rack: "r1", Addr: s.Addrs[0]}))
	must.Work(agent.RegisterHost(t.Context(), fleet.Host{Name: "a", Addr: s.Addrs[0]}))
	if got := must.Get(client.Host(t.Context(), "a")); !got.Cordoned || got.Rack != "r1" {
		t.Errorf("got %+v", got)
	}
}

func TestMirrorFollowsThroughAWipe(t *testing.T) {
	s, client, incarnation := start(t)
	vms := make([]fleet.VM, 5000) // more than a page
	for i := range vms {
		vms[i] = vm(i, incarnation)
	}
	must.Work(client.Create(t.Context(), vms...))

	names := map[string]bool{}
	mirror := client.Mirror(func(u ledger.Update) {
		if u.Reset {
			clear(names)
		}
		for _, vm := range u.VMs {
			names[vm.Name] = true
		}
		for _, name := range u.DeletedVMs {
			delete(names, name)
		}
	})
	go mirror.Run(t.Context())
	must.Work(mirror.Sync(t.Context()))
	if len(names) != len(vms) {
		t.Errorf("the mirror starts with %d VMs of %d", len(names), len(vms))
	}

	client.Delete(t.Context(), must.Get(client.VM(t.Context(), "db-7")))
	must.Work(client.PutDocument(t.Context(), "of no interest to it", []byte("x")))
	must.Work(mirror.Sync(t.Context()))
	if names["db-7"] {
		t.Error("the mirror missed a deletion")
	}

	s.Wipe()
	must.Work(client.Create(t.Context(), vm(7, must.Get(client.Incarnation(t.Context())))))
	must.Work(mirror.Sync(t.Context()))
	if got := slices.Collect(maps.Keys(names)); !slices.Equal(got, []string{"db-7"}) {
		t.Errorf("after a wipe the mirror has %d VMs, want only db-7", len(got))
	}
}

func TestFollowingHostsAlone(t *testing.T) {
	_, client, incarnation := start(t)
	updates := make(chan ledger.Update, 3)
	go client.FollowHosts(t.Context(), func(u ledger.Update) { updates <- u })
	<-updates
	must.Work(client.Create(t.Context(), vm(0, incarnation)))
	must.Work(client.RegisterHost(t.Context(), fleet.Host{Name: "a"}))
	if u := <-updates; len(u.Hosts) != 1 || len(u.VMs) != 0 {
		t.Errorf("got %+v", u)
	}
}

func TestDocumentsAreListedByPrefix(t *testing.T) {
	_, client, _ := start(t)
	for _, key := range []string{"job/2", "job/1", "jobs", "job/3"} {
		must.Work(client.PutDocument(t.Context(), key, []byte(key)))
	}
	must.Work(client.PutDocument(t.Context(), "job/3", nil))
	if got := fmt.Sprintf("%s", must.Get(client.Documents(t.Context(), "job/"))); got != "[{job/1 job/1} {job/2 job/2}]" {
		t.Errorf("got %s", got)
	}
}

func TestDeposedLeaderCannotWrite(t *testing.T) {
	s, client, _ := start(t)
	stand := func(ctx context.Context, name string) context.Context {
		terms := make(chan context.Context, 1)
		go s.Client(pki.Controller, name).Lead(ctx, ledger.Leader{Name: name}, func(term context.Context) {
			terms <- term
			<-ctx.Done()
		})
		return <-terms
	}
	alive, die := context.WithCancel(t.Context())
	first := context.WithoutCancel(stand(alive, "c0")) // as if it had frozen, and did not know
	must.Work(client.PutDocument(first, "job", []byte("c0's")))
	die()
	stand(t.Context(), "c1")

	if err := client.PutDocument(first, "job", []byte("c0's, late")); !errors.Is(err, ledger.ErrDeposed) {
		t.Errorf("the old leader's write: %v", err)
	}
	if leader := must.Get(client.Leader(t.Context())); leader.Name != "c1" {
		t.Errorf("%q leads", leader.Name)
	}
}

func TestALeaderThatYieldsIsFencedAtOnce(t *testing.T) {
	s, client, _ := start(t)
	terms := make(chan context.Context, 1)
	go s.Client(pki.Controller, "c0").Lead(t.Context(), ledger.Leader{Name: "c0"}, func(term context.Context) {
		terms <- term
		<-t.Context().Done()
	})
	term := context.WithoutCancel(<-terms)
	must.Do(t, client.Yield(term, ledger.Leader{Name: "c1"}))
	if err := client.PutDocument(term, "job", []byte("late")); !errors.Is(err, ledger.ErrDeposed) {
		t.Errorf("the old leader's write: %v", err)
	}
	must.Do(t, client.Yield(term, ledger.Leader{Name: "c2"}))
	if leader := must.Get(client.Leader(t.Context())); leader.Name != "c1" {
		t.Errorf("the office is held for %q", leader.Name)
	}
}

func FuzzParseBackup(f *testing.F) {
	store := storetest.Start(f)
	client, id := store.Client(pki.Operator, "admin"), store.Identity(pki.Store, "store0")
	must.Work(client.PutDocument(f.Context(), "job", []byte("drain r0")))
	var backup bytes.Buffer
	must.Get(client.Backup(f.Context(), &backup))
	f.Add(backup.Bytes())
	f.Add(backup.Bytes()[:backup.Len()-1])
	f.Fuzz(func(t *testing.T, file []byte) {
		if _, err := ledger.ParseBackup(file, id); err == nil && len(file) < backup.Len() && bytes.HasPrefix(backup.Bytes(), file) {
			t.Error("accepted a truncated backup")
		}
	})
}
