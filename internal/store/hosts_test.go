package store_test

import (
	"bytes"
	"context"
	"encoding/json"
	"net/netip"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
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
