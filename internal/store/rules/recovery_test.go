package rules

import (
	"context"
	"encoding/json"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// documents are the Records of a ledger that has only those, and takes every write.
type documents map[string]any

func (d documents) Read(_ context.Context, keys []string) (*ledgerv1.ReadResponse, error) {
	found := new(ledgerv1.ReadResponse)
	for _, key := range keys {
		record := &ledgerv1.Record{Key: key}
		if document, has := d[strings.TrimPrefix(key, ledgerv1.DocumentPrefix)]; has {
			record.Value = must.Get(json.Marshal(document))
		}
		found.Records = append(found.Records, record)
	}
	return found, nil
}

func (documents) Write(context.Context, []*ledgerv1.Change) (*ledgerv1.ReadResponse, error) {
	return nil, nil
}

func TestTheStoreHoldsEveryCommandToTheRecovery(t *testing.T) {
	db := fleet.VM{Spec: fleet.Spec{Name: "db"}, Host: "a", Sequence: 1, Incarnation: "then", Permit: fleet.Permit{Serial: 7}}
	db.Virtual = "100.64.0.100"
	recovered := recovery.State{Incarnation: "now", Confirmed: true}
	quarantineOf := func(serial int64) documents {
		held := map[string]recovery.Quarantined{"db": {Incarnation: "then", PermitSerial: serial}}
		return documents{recovery.StateKey: recovered, recovery.QuarantineKey: recovery.Quarantine{VMs: held}}
	}
	changes := []struct {
		name string
		edit func(*fleet.VM)
	}{
		{"create", nil},
		{"disk", func(vm *fleet.VM) { vm.Guest.DiskID = "other" }},
		{"allow", func(vm *fleet.VM) { vm.Virtual = "100.64.0.101" }},
		{"revoke", func(vm *fleet.VM) { vm.Virtual = "" }},
		{"stop", func(vm *fleet.VM) { vm.Stopped = true }},
		{"renew", func(vm *fleet.VM) { vm.Incarnation, vm.Permit.Serial = "now", 8 }},
	}
	for _, test := range []struct {
		name    string
		ledger  documents
		refuses string
	}{
		{"recovered", documents{recovery.StateKey: recovered}, ""},
		{"wiped", documents{}, "create disk allow"},
		{"short", documents{recovery.StateKey: recovery.State{Incarnation: "now", Confirmed: true, Short: true}}, "create disk allow"},
		{"just begun again", documents{recovery.StateKey: recovery.State{Incarnation: "then", Confirmed: true}}, "create disk allow"},
		{"quarantined", quarantineOf(7), "renew"},
		{"an earlier record is quarantined", quarantineOf(6), ""},
	} {
		var refused []string
		for _, change := range changes {
			next, old := db, []byte(nil)
			if change.edit != nil {
				change.edit(&next)
				old = must.Get(json.Marshal(db))
			}
			req := write(ledgerv1.VMPrefix+"db", old, must.Get(json.Marshal(next)))
			req.Changes = append(req.Changes, &ledgerv1.Change{Old: &ledgerv1.Record{Key: ledgerv1.LeaderKey}})
			checked := must.Get(Check(self, pki.Peer{Role: pki.Controller, Name: "leader"}, req))
			if _, err := checked.Apply(t.Context(), test.ledger, "now"); connect.CodeOf(err) == connect.CodeFailedPrecondition {
				refused = append(refused, change.name)
			} else {
				must.Do(t, err)
			}
		}
		if got := strings.Join(refused, " "); got != test.refuses {
			t.Errorf("%s: the store refuses %q, want %q", test.name, got, test.refuses)
		}
	}
}
