package rules

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAHostPutsBackOnlyTheLatestSettingsThatAControllerHasSigned(t *testing.T) {
	sign := func(by *pki.Authority, spec fleet.Spec, silence time.Duration) fleet.Spec {
		spec.Policy.MaxSilence = silence
		return by.SignSettings(spec)
	}
	edit := func(spec fleet.Spec, edit func(*fleet.Spec)) fleet.Spec {
		edit(&spec)
		return spec
	}
	first := sign(authority, fleet.Spec{Name: "db", NIC: fleet.NIC{VNI: 1}}, 1)
	permitted := sign(authority, first, 2)
	third := sign(authority, permitted, 3)
	fourth := sign(authority, third, 4)
	anothers := sign(authority, edit(fourth, func(s *fleet.Spec) { s.Name = "web" }), 5)
	vm := fleet.VM{Spec: permitted, Host: "a", Sequence: 1, Incarnation: "then"}
	vm.Permit = authority.PermitToRun(vm)
	label := handover.Label{Sequence: 1, Incarnation: "then", Permit: vm.Permit}

	restored := vm
	restored.Spec = third
	current, beforeThePermit := restored, restored
	current.Incarnation = "now"
	beforeThePermit.Permit.Serial--
	records := map[string]fleet.VM{"no record": {}, "a restored record": restored, "a current record": current, "a record with an older permit": beforeThePermit}

	tests := []struct {
		name               string
		spec               fleet.Spec
		always, ifNoRecord bool
	}{
		{"later settings", fourth, true, true},
		{"earlier settings than the record's", permitted, false, true},
		{"earlier settings than the permit's", first, false, false},
		{"no signature", edit(fourth, func(s *fleet.Spec) { s.Signed = fleet.SettingsSignature{} }), false, false},
		{"another policy", edit(fourth, func(s *fleet.Spec) { s.Policy.MaxSlowdown = 1 }), false, false},
		{"another virtual IP", edit(fourth, func(s *fleet.Spec) { s.Virtual = "100.64.0.100" }), false, false},
		{"a later serial", edit(first, func(s *fleet.Spec) { s.Signed.Serial = 1 << 62 }), false, false},
		{"another VM's settings", fourth.WithSettings(anothers.Settings()), false, false},
		{"another cluster's signature", sign(must.Get(pki.NewAuthority()), fourth, 5), false, false},
	}
	for name, record := range records {
		r := handover.Record{VM: record, Exists: record.Name != "", Incarnation: "now"}
		var old []byte
		if r.Exists {
			old = must.Get(json.Marshal(record))
		}
		next := must.Get(handover.Claim(r, fourth, label, "a"))
		if next.Spec != fourth {
			t.Errorf("%s overrules a copy's later settings", name)
		}
		if r.Exists && must.Get(handover.Claim(r, permitted, label, "a")).Spec != third {
			t.Errorf("a copy's earlier settings overrule %s", name)
		}
		for _, test := range tests {
			next.Spec = test.spec
			_, err := checkWrite(self, hostA, write("vm/db", old, must.Get(json.Marshal(next))))
			if allowed := test.always || test.ifNoRecord && !r.Exists; allowed != (err == nil) {
				t.Errorf("%s, and %s: got %v", name, test.name, err)
			}
		}
	}
}

// A backup from before a rotation has brought the signature back, and the VM has moved since.
func TestANewPermitMakesUpForSettingsThatARetiredAuthoritySigned(t *testing.T) {
	vm := fleet.VM{Spec: must.Get(pki.NewAuthority()).SignSettings(fleet.Spec{Name: "db", NIC: fleet.NIC{VNI: 1}}), Host: "a", Sequence: 1}
	label := handover.Label{Sequence: 1, Incarnation: "then", Permit: authority.PermitToRun(vm)}
	next := must.Get(handover.Claim(handover.Record{Incarnation: "now"}, vm.Spec, label, "a"))
	if _, err := checkWrite(self, hostA, write("vm/db", nil, must.Get(json.Marshal(next)))); err != nil {
		t.Error(err)
	}
	next.Policy.MaxSlowdown = 1
	if _, err := checkWrite(self, hostA, write("vm/db", nil, must.Get(json.Marshal(next)))); err == nil {
		t.Error("the store took another policy")
	}
}
