package store_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

func rawClient(s *storetest.Store, host string) ledgerv1.LedgerClient {
	return ledgerv1.NewLedgerClient(daemon.Client(s.Identity(pki.Host, host), pki.Store, ""), daemon.URL(s.Addrs[0], fleet.StorePort))
}

func hostIn(name, rack string) fleet.Host {
	return fleet.Host{Name: name, Rack: rack, Addr: netip.MustParseAddr("10.0.0.1")}
}

func TestAHostCannotPadTheLog(t *testing.T) {
	s := storetest.Start(t)
	host, observer := rawClient(s, "a"), daemon.Client(s.Identity(pki.Operator, "dana"), pki.Store, "")
	logged := func() uint64 { return store.AskAll(t.Context(), observer, s.Addrs)[0].Committed }
	incarnation := must.Get(s.Client(pki.Operator, "dana").Incarnation(t.Context()))
	record := must.Get(json.Marshal(hostIn("a", "r0")))

	const writes = 20
	before := logged()
	for _, padding := range []int{3 << 20, 100 << 10, 4 << 10} {
		old := &ledgerv1.Record{Key: "host/a", Value: append(bytes.Repeat([]byte(" "), padding), record...)}
		for range writes {
			request := &ledgerv1.WriteRequest{Incarnation: incarnation, Changes: []*ledgerv1.Change{{Old: old, Value: record}}}
			if answer, err := host.Write(t.Context(), connect.NewRequest(request)); err == nil && answer.Msg.Found == nil {
				t.Fatal("the write was made")
			}
		}
	}
	if entries := logged() - before; entries >= writes { // etcd adds a few of its own
		t.Errorf("the padded writes made %d entries in Raft's log", entries)
	}
}

func TestAHostHasItsOwnIntentsAndNoOthers(t *testing.T) {
	host := storetest.Start(t).Client(pki.Host, "a")
	intend := func(all ledger.Intents) { all["db"] = fleet.Intent{Edit: "token"} }
	must.Do(t, host.UpdateIntents(t.Context(), "a", intend))
	if all := must.Get(host.Intents(t.Context(), "a")); all["db"].Edit != "token" {
		t.Errorf("the host's intents are %v", all)
	}
	for what, err := range map[string]error{
		"changed another's intents": host.UpdateIntents(t.Context(), "b", intend),
		"deleted its intents":       host.PutDocument(t.Context(), ledgerv1.IntentsPrefix+"a", nil),
		"wrote other text":          host.PutDocument(t.Context(), ledgerv1.IntentsPrefix+"a", []byte("null")),
		"wrote too much": host.UpdateIntents(t.Context(), "a", func(all ledger.Intents) {
			all["db"] = fleet.Intent{Edit: strings.Repeat("x", ledgerv1.MaxIntentsBytes)}
		}),
	} {
		if !ledger.Denied(err) {
			t.Errorf("a host %s, with error %v", what, err)
		}
	}
}

func TestAHostAsksForLittleAtATime(t *testing.T) {
	s := storetest.Start(t)
	host := s.Client(pki.Host, "a")
	if _, err := host.Document(t.Context(), "jobs/j"); !ledger.Denied(err) {
		t.Errorf("a host read a document, with error %v", err)
	}
	if _, err := host.Tombstones(t.Context()); !ledger.Denied(err) {
		t.Errorf("a host listed records, with error %v", err)
	}
	many := &ledgerv1.ReadRequest{Keys: strings.Fields(strings.Repeat("vm/db ", 100))}
	if _, err := rawClient(s, "a").Read(t.Context(), connect.NewRequest(many)); !ledger.Denied(err) {
		t.Errorf("a host read 100 records at once, with error %v", err)
	}
}

func TestAHostThatIsOverItsQuotaStopsNoOther(t *testing.T) {
	s := storetest.Start(t)
	opens := func(client ledgerv1.LedgerClient) bool {
		ctx, cancel := context.WithCancel(t.Context())
		t.Cleanup(cancel)
		stream, err := client.Status(ctx, connect.NewRequest(&ledgerv1.StatusRequest{}))
		return err == nil && stream.Receive()
	}
	greedy := rawClient(s, "greedy")
	for open := 0; opens(greedy); open++ {
		if open > 1000 {
			t.Fatal("one host holds a thousand streams open")
		}
	}
	if !opens(rawClient(s, "other")) {
		t.Error("another host was turned away")
	}
}

func TestNoRackIsGivenAHostsName(t *testing.T) {
	s := storetest.Start(t)
	must.Do(t, s.Client(pki.Host, "a").RegisterHost(t.Context(), hostIn("a", "r0")))
	for _, rack := range []string{"a", "b"} {
		if err := s.Client(pki.Host, "b").RegisterHost(t.Context(), hostIn("b", rack)); !ledger.Denied(err) {
			t.Errorf("b registered in the rack %s, with error %v", rack, err)
		}
	}
	must.Do(t, s.Client(pki.Host, "b").RegisterHost(t.Context(), hostIn("b", "r0")))
}

func TestADocumentThatWasWrittenCanBeReplaced(t *testing.T) {
	client := storetest.Start(t).Client(pki.Controller, "c0")
	for _, fill := range []string{"a", "b"} {
		must.Do(t, client.PutDocument(t.Context(), "large", bytes.Repeat([]byte(fill), ledger.MaxDocumentBytes)))
	}
	if err := client.PutDocument(t.Context(), "larger", make([]byte, ledger.MaxDocumentBytes+1)); !ledger.Hopeless(err) {
		t.Errorf("a document that is too large gave %v", err)
	}
}

// claimAll has a host confirm the records of its VMs at once, as its agent does.
func claimAll(ctx context.Context, host *ledger.Client, vms []fleet.VM) []error {
	errs := make([]error, len(vms))
	var claims sync.WaitGroup
	for i, vm := range vms {
		claims.Go(func() {
			entry, err := host.VM(ledger.Routine(ctx), vm.Name)
			if err != nil {
				errs[i] = err
				return
			}
			want, _ := handover.Claim(handover.Record(entry), vm.Spec, handover.Label{Sequence: vm.Sequence}, vm.Host)
			_, swapped, err := host.Swap(ledger.Routine(ctx), entry, want)
			if err == nil && !swapped {
				err = errors.New("the record was not swapped")
			}
			errs[i] = err
		})
	}
	claims.Wait()
	return errs
}

// restartUnder restarts a store in which each of some hosts has that many VMs.
func restartUnder(t testing.TB, hosts, each int) (*storetest.Store, [][]fleet.VM) {
	s := storetest.Start(t)
	operator := s.Client(pki.Operator, "dana")
	incarnation := must.Get(operator.Incarnation(t.Context()))
	var vms []fleet.VM
	for i := range hosts * each {
		spec := fleet.Spec{Name: fmt.Sprint("vm-", i), NIC: fleet.NIC{VNI: uint32(1 + i)}}
		vms = append(vms, fleet.VM{Spec: spec, Host: fmt.Sprint("h", i/each), Sequence: 1, Incarnation: incarnation})
	}
	must.Do(t, operator.Create(t.Context(), vms...))
	s.Restart()
	must.Get(operator.NextIncarnation(t.Context(), incarnation))
	return s, slices.Collect(slices.Chunk(vms, each))
}

func TestAHostVouchesForItsVMsInFewCalls(t *testing.T) {
	const vms = 3 * ledgerv1.MaxHostRecords
	s, byHost := restartUnder(t, 1, vms)
	before := s.Metric("ferry_store_calls_total")
	must.Do(t, errors.Join(claimAll(t.Context(), s.Client(pki.Host, "h0"), byHost[0])...))
	// Six calls are the least. A machine that stalls splits some of them.
	if calls := s.Metric("ferry_store_calls_total") - before; calls > vms/2 {
		t.Errorf("%d claims took %v calls", vms, calls)
	}
}

func TestAClaimThatIsRefusedSpoilsNoOther(t *testing.T) {
	s, byHost := restartUnder(t, 2, 30)
	vms := slices.Insert(slices.Clone(byHost[0]), 7, byHost[1][0])
	for i, err := range claimAll(t.Context(), s.Client(pki.Host, "h0"), vms) {
		if isOwn := vms[i].Host == "h0"; isOwn && err != nil || !isOwn && !ledger.Denied(err) {
			t.Errorf("h0 claimed a VM of %s, with error %v", vms[i].Host, err)
		}
	}
}

// What a swap may meet when it reaches the store.
const (
	unhindered = iota
	duplicateHasLanded
	otherWriteHasLanded
	fromOtherIncarnation
	forbidden
	swapCases
)

// A swapTrial is a swap, and how it must end.
type swapTrial struct {
	meets      int
	old        ledger.Entry
	next, want fleet.VM
}

func newSwapTrial(t *testing.T, host, operator *ledger.Client, vm fleet.VM, meets int) swapTrial {
	old := must.Get(host.VM(t.Context(), vm.Name))
	next, _ := handover.Claim(handover.Record(old), vm.Spec, handover.Label{Sequence: vm.Sequence}, vm.Host)
	trial := swapTrial{meets: meets, old: old, next: next, want: next}
	var err error
	switch meets {
	case duplicateHasLanded:
		_, _, err = host.Swap(t.Context(), old, next)
	case otherWriteHasLanded:
		trial.want.Sequence++
		_, _, err = operator.Swap(t.Context(), old, trial.want)
	case fromOtherIncarnation:
		trial.want = old.VM
		trial.old.Incarnation = "other"
		trial.next.Incarnation = "other"
	case forbidden:
		trial.want = old.VM
		trial.next.Host = "elsewhere"
	}
	must.Do(t, err)
	return trial
}

// The handover's exploration follows one VM, and takes each swap to succeed or fail by itself.
// This test shows that to hold in every company of three swaps that share a call.
func TestSwapsThatShareACallEndAsTheyWouldAlone(t *testing.T) {
	const together, companies = 3, swapCases * swapCases * swapCases
	s, byHost := restartUnder(t, companies, together)
	operator := s.Client(pki.Operator, "dana")
	var swaps sync.WaitGroup
	for company, vms := range byHost {
		host := s.Client(pki.Host, vms[0].Host)
		var trials []swapTrial
		for digits := company; len(trials) < together; digits /= swapCases {
			trials = append(trials, newSwapTrial(t, host, operator, vms[len(trials)], digits%swapCases))
		}
		for _, trial := range trials {
			swaps.Go(func() {
				now, swapped, err := host.Swap(ledger.Routine(t.Context()), trial.old, trial.next)
				answered := err == nil && now.VM == trial.want && swapped == (trial.want == trial.next)
				if trial.meets == forbidden {
					answered = ledger.Denied(err)
				}
				if stored, _ := host.VM(t.Context(), trial.next.Name); !answered || stored.VM != trial.want {
					t.Errorf("company %d, case %d: swapped %v, with error %v; the store has %+v, want %+v", company, trial.meets, swapped, err, stored.VM, trial.want)
				}
			})
		}
	}
	swaps.Wait()
}

// BenchmarkClaimsAfterARestart is a tenth of the fleet, with the hosts in the store's process.
func BenchmarkClaimsAfterARestart(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		s, byHost := restartUnder(b, 400, 30)
		b.StartTimer()
		wait.Do(byHost, func(vms []fleet.VM) {
			host := s.Client(pki.Host, vms[0].Host)
			for errors.Join(claimAll(b.Context(), host, vms)...) != nil {
			}
		})
	}
}

func TestOnlyControllersAndOperatorsReadDomainsDefinitions(t *testing.T) {
	s := storetest.Start(t)
	const key = ledgerv1.DefinitionPrefix + "db"
	must.Do(t, s.Client(pki.Controller, "c").PutDocument(t.Context(), key, []byte("a TPM's keys")))
	for role, mayRead := range map[pki.Role]bool{pki.Controller: true, pki.Operator: true, pki.Viewer: false, pki.Reflector: false, pki.Host: false} {
		client := s.Client(role, "caller")
		read, _ := client.Document(t.Context(), key)
		listed, _ := client.Documents(t.Context(), ledgerv1.DefinitionPrefix)
		if (len(read) > 0) != mayRead || (len(listed) > 0 && len(listed[0].Value) > 0) != mayRead {
			t.Errorf("a %s has read %q, and listed %q", role, read, listed)
		}
	}
}
