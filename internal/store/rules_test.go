package store

import (
	"encoding/json"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
)

// record reads "a" (owned by a), "b a>b settled", and the suffixes "stale",
// "rewound" and "moved-tenant". The empty story is an absent record.
func record(story string) []byte {
	words := strings.Fields(story)
	if len(words) == 0 {
		return []byte{}
	}
	vm := fleet.VM{Spec: fleet.Spec{Name: "db"}, Host: words[0], Sequence: 5, Incarnation: "now"}
	for _, word := range words[1:] {
		switch from, to, move := strings.Cut(word, ">"); {
		case move:
			vm.Move.From, vm.Move.To = from, to
		case word == "stale":
			vm.Incarnation = "then"
		case word == "rewound":
			vm.Sequence--
		case word == "moved-tenant":
			vm.VNI++
		default:
			vm.Move.State = fleet.MoveState(word)
		}
	}
	value, _ := json.Marshal(vm)
	return value
}

func write(key string, old, next []byte) *ledgerv1.WriteRequest {
	return &ledgerv1.WriteRequest{Incarnation: "now", Changes: []*ledgerv1.Change{{Old: &ledgerv1.Record{Key: key, Value: old}, Value: next}}}
}

func TestWhatAHostMayDoToAVM(t *testing.T) {
	tests := []struct {
		name, host, old, next string
		allowed               bool
	}{
		{"the owner opens a move", "a", "a", "a a>b open", true},
		{"the destination settles", "b", "a a>b open", "b a>b settled", true},
		{"or aborts, having destroyed its copy", "b", "a a>b open", "a a>b aborted", true},
		{"even after a restore", "b", "a a>b open stale", "a a>b aborted stale", true},
		{"a host claims a stale record", "c", "a stale", "c", true},
		{"a host writes a forgotten record", "c", "", "c", true},

		{"a stranger takes a VM", "c", "a", "c", false},
		{"or opens a move to itself", "c", "a", "a a>c open", false},
		{"or settles another's move", "c", "a a>b open", "c a>b settled", false},
		{"or gives a stale VM away", "c", "a stale", "b", false},
		{"or invents a VM elsewhere", "c", "", "b", false},
		{"the old source takes it back once it has settled", "a", "b a>b settled", "a a>b aborted", false},
		{"the destination settles after the abort", "b", "a a>b aborted", "b a>b settled", false},
		{"the owner pushes its VM on another", "a", "a", "b", false},
		{"or moves it into another tenant", "a", "a", "a moved-tenant", false},
		{"or lowers its sequence", "a", "a", "a rewound", false},
		{"or deletes it", "a", "a", "", false},
	}
	for _, test := range tests {
		_, err := vet(pki.Peer{Role: pki.Host, Name: test.host}, write("vm/db", record(test.old), record(test.next)))
		if test.allowed && err != nil || !test.allowed && connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("%s: got %v", test.name, err)
		}
	}
}

func TestWhoMayWriteTheRest(t *testing.T) {
	const denied, invalid = connect.CodePermissionDenied, connect.CodeInvalidArgument
	tests := []struct {
		name           string
		role           pki.Role
		key, old, next string
		want           connect.Code
	}{
		{"a host registers", pki.Host, "host/a", "", `{"name":"a"}`, 0},
		{"but not as another", pki.Host, "host/b", "", `{"name":"b"}`, denied},
		{"nor under another's key", pki.Host, "host/b", "", `{"name":"a"}`, invalid},
		{"nor lifts its own cordon", pki.Host, "host/a", `{"name":"a","cordoned":true}`, `{"name":"a"}`, denied},
		{"nor its revocation", pki.Host, "revoked", `{"host a":1}`, "", denied},
		{"nor writes a token", pki.Host, "document/invitation/x", "", "{}", denied},
		{"nor a tombstone", pki.Host, "tombstone/1/x", "", "{}", denied},
		{"a viewer changes nothing", pki.Viewer, "host/a", "", `{"name":"a"}`, denied},
		{"nor does a reflector", pki.Reflector, "vm/db", "", `{"name":"db","host":"a"}`, denied},
		{"a controller may", pki.Controller, "vm/db", "", `{"name":"db"}`, 0},
		{"but not with garbage", pki.Controller, "vm/db", "", `{"name":`, invalid},
	}
	for _, test := range tests {
		_, err := vet(pki.Peer{Role: test.role, Name: "a"}, write(test.key, []byte(test.old), []byte(test.next)))
		if test.want == 0 && err != nil || test.want != 0 && connect.CodeOf(err) != test.want {
			t.Errorf("%s: got %v, want %v", test.name, err, test.want)
		}
	}
}

func FuzzVet(f *testing.F) {
	seed, _ := proto.Marshal(write("vm/db", record("a a>b open"), record("b a>b settled")))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, wire []byte) {
		var req ledgerv1.WriteRequest
		if proto.Unmarshal(wire, &req) != nil {
			return
		}
		if _, err := vet(pki.Peer{Role: pki.Viewer, Name: "a"}, &req); err == nil {
			t.Error("a viewer may write")
		}
		if _, err := vet(pki.Peer{Role: pki.Host, Name: "b"}, &req); err != nil {
			return
		}
		for _, change := range req.Changes {
			if key := change.Old.Key; key != "host/b" && !strings.HasPrefix(key, "vm/") || len(change.Value) == 0 {
				t.Errorf("a host may write %q to %s", change.Value, key)
			}
		}
	})
}
