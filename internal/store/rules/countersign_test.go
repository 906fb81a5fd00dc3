package rules

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAHostMayReplaceASignatureOnlyByALaterAuthoritys(t *testing.T) {
	dir, next := t.TempDir(), filepath.Join(t.TempDir(), "next")
	must.Do(t, authority.Issue(dir, pki.Store, "store"))
	successor := must.Get(must.Get(pki.Load(dir)).NewSuccessor(next))
	must.Do(t, pki.Trust(dir, filepath.Join(next, pki.AuthorityFile)))
	trustsBoth, retired := must.Get(pki.Load(dir)), must.Get(pki.NewAuthority())

	vm := fleet.VM{Spec: authority.SignSettings(fleet.Spec{Name: "db", NIC: fleet.NIC{VNI: 1}}), Host: "a", Sequence: 1, Incarnation: "then"}
	vm.Permit = authority.PermitToRun(vm)
	signed := func(by *pki.Authority, edits ...func(*fleet.VM)) fleet.VM {
		vm := vm
		vm.Spec = by.CountersignSettings(vm.Spec)
		vm.Permit = by.Countersign(vm)
		for _, edit := range edits {
			edit(&vm)
		}
		return vm
	}
	for name, test := range map[string]struct {
		host      string
		old, next fleet.VM
		allowed   bool
	}{
		"a retired authority's":   {"a", signed(retired), signed(authority), true},
		"an earlier authority's":  {"a", signed(authority), signed(successor), true},
		"the same authority's":    {"a", signed(authority), signed(authority), false},
		"a later authority's":     {"a", signed(successor), signed(authority), false},
		"by a retired one":        {"a", signed(authority), signed(retired), false},
		"on another host":         {"b", signed(retired), signed(successor), false},
		"with another policy":     {"a", signed(retired), signed(successor, func(vm *fleet.VM) { vm.Policy.MaxSilence++ }), false},
		"with another sequence":   {"a", signed(retired), signed(successor, func(vm *fleet.VM) { vm.Sequence++ }), false},
		"with this incarnation":   {"a", signed(retired), signed(successor, func(vm *fleet.VM) { vm.Incarnation = "now" }), false},
		"with an unsigned digest": {"a", signed(retired), signed(successor, func(vm *fleet.VM) { vm.Permit.SettingsDigest = "x" }), false},
	} {
		req := write("vm/db", must.Get(json.Marshal(test.old)), must.Get(json.Marshal(test.next)))
		if _, err := checkWrite(trustsBoth, pki.Peer{Role: pki.Host, Name: test.host}, req); (err == nil) != test.allowed {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
