package rules

import (
	"encoding/json"
	"math"
	"net/netip"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

var (
	authority = must.Get(pki.NewAuthority())
	self      = must.Get(authority.Identity(pki.Store, "store"))
	hostA     = pki.Peer{Role: pki.Host, Name: "a"}
)

func write(key string, old, next []byte) *ledgerv1.WriteRequest {
	return &ledgerv1.WriteRequest{Incarnation: "now", Changes: []*ledgerv1.Change{{Old: &ledgerv1.Record{Key: key, Value: old}, Value: next}}}
}

// claimAfterAWipe is the record that host a writes for a VM which the authority gave it.
func claimAfterAWipe(by *pki.Authority) fleet.VM {
	vm := fleet.VM{Spec: fleet.Spec{Name: "db", NIC: fleet.NIC{VNI: 1}, Guest: fleet.Guest{Disk: "/guests/db"}}, Host: "a", Sequence: 1}
	label := handover.Label{Sequence: 1, Incarnation: "then", Permit: by.PermitToRun(vm)}
	return must.Get(handover.Claim(handover.Record{Incarnation: "now"}, vm.Spec, label, "a"))
}

// Package handover tests which steps a host may take. This tests that the store
// lets it take them only with what a controller signed.
func TestAHostCannotForgeAPermit(t *testing.T) {
	tests := []struct {
		name    string
		edit    func(*fleet.VM)
		allowed bool
	}{
		{"an honest claim", func(*fleet.VM) {}, true},
		{"a policy that an operator has changed since", func(vm *fleet.VM) { vm.Policy = fleet.DefaultPolicy }, true},
		{"a virtual IP that an operator has allowed since", func(vm *fleet.VM) { vm.Virtual = "100.64.0.100" }, true},
		{"a virtual IP outside the subnet", func(vm *fleet.VM) { vm.Virtual = "192.0.2.1" }, false},
		{"a virtual IP that clears the operator's screen", func(vm *fleet.VM) { vm.Virtual = "100.64.0.100 \x1b[2J" }, false},
		{"virtual IPs that would fill the next host's table", func(vm *fleet.VM) {
			var addrs []netip.Addr
			for addr := fleet.TenantPrefix.Addr().Next(); len(addrs) < 1<<14; addr = addr.Next() {
				addrs = append(addrs, addr)
			}
			vm.Virtual = fleet.AddrsOf(addrs...)
		}, false},
		{"another disk", func(vm *fleet.VM) { vm.Guest.Disk = "/etc/shadow" }, false},
		{"another VM's MAC", func(vm *fleet.VM) { vm.MAC[5]++ }, false},
		{"another VM's IP address", func(vm *fleet.VM) { vm.IP = netip.MustParseAddr("100.64.0.9") }, false},
		{"another tenant", func(vm *fleet.VM) { vm.VNI++ }, false},
		{"more memory", func(vm *fleet.VM) { vm.Memory++ }, false},
		{"the highest sequence", func(vm *fleet.VM) { vm.Sequence = math.MaxUint32 }, false},
		{"a later serial", func(vm *fleet.VM) { vm.Permit.Serial++ }, false},
		{"no signature", func(vm *fleet.VM) { vm.Permit.Signature = "" }, false},
		{"a padded signature", func(vm *fleet.VM) { vm.Permit.Signature += "\n" }, false},
		{"no permit", func(vm *fleet.VM) { vm.Permit = fleet.Permit{} }, false},
		{"another cluster's permit", func(vm *fleet.VM) { *vm = claimAfterAWipe(must.Get(pki.NewAuthority())) }, false},
	}
	for _, test := range tests {
		vm := claimAfterAWipe(authority)
		test.edit(&vm)
		_, err := checkWrite(self, hostA, write("vm/db", nil, must.Get(json.Marshal(vm))))
		if test.allowed && err != nil || !test.allowed && connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("%s: got %v", test.name, err)
		}
	}
}

// A controller swaps against the bytes that it would have written itself.
func TestAHostCannotMakeARecordThatNobodyCanReplace(t *testing.T) {
	value := append(must.Get(json.Marshal(claimAfterAWipe(authority))), ' ')
	if _, err := checkWrite(self, hostA, write("vm/db", nil, value)); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("got %v", err)
	}
}

func TestWhatAHostMaySayOfItself(t *testing.T) {
	tests := []struct {
		name               string
		edit               func(*fleet.Host)
		always, ifCordoned bool
	}{
		{"less memory", func(h *fleet.Host) { h.Memory /= 2 }, true, true},
		{"a new address, which may be another host's", func(h *fleet.Host) { h.Addr = h.Addr.Next() }, false, false},
		{"a rack whose name clears the operator's screen", func(h *fleet.Host) { h.Rack = "\x1b[2J" }, false, false},
		{"more memory, to attract VMs", func(h *fleet.Host) { h.Memory *= 2 }, false, true},
		{"another rack", func(h *fleet.Host) { h.Rack = "r1" }, false, true},
		{"a slow uplink, to stall its rack's drain", func(h *fleet.Host) { h.Uplink = 1 }, false, true},
		{"no address, which no forwarder can take", func(h *fleet.Host) { h.Addr = netip.Addr{} }, false, false},
		{"an IPv6 address", func(h *fleet.Host) { h.Addr = netip.IPv6Loopback() }, false, false},
		{"a faster link, to attract VMs", func(h *fleet.Host) { h.Link *= 2 }, false, true},
		{"a faster link for moves", func(h *fleet.Host) { h.MoveNetwork = fleet.MoveNetwork{Addr: h.Addr.Next(), Link: 2 * h.Link} }, false, true},
		{"a link for moves with no address", func(h *fleet.Host) { h.MoveNetwork.Link = h.Link }, false, false},
		{"a link that would overflow any sum", func(h *fleet.Host) { h.Link = math.MaxFloat64 }, false, false},
		{"such an uplink", func(h *fleet.Host) { h.Uplink = math.MaxFloat64 }, false, false},
		{"such memory", func(h *fleet.Host) { h.Memory = math.MaxInt64 }, false, false},
		{"a rack with its own name", func(h *fleet.Host) { h.Rack = h.Name }, false, false},
		{"no link", func(h *fleet.Host) { h.Link = 0 }, false, false},
		{"that it is a third party", func(h *fleet.Host) { h.ThirdParty = true }, false, false},
		{"that it is down", func(h *fleet.Host) { h.Down = true }, false, false},
		{"a change of its cordon", func(h *fleet.Host) { h.Cordoned = !h.Cordoned }, false, false},
		{"a huge name for its rack", func(h *fleet.Host) { h.Rack = strings.Repeat("r", 1<<20) }, false, false},
	}
	for _, test := range tests {
		for cordoned, allowed := range map[bool]bool{false: test.always, true: test.ifCordoned} {
			old := fleet.Host{Name: "a", Rack: "r0", Addr: netip.MustParseAddr("10.0.0.1"), Memory: fleet.GiB, Link: fleet.Gbit, Cordoned: cordoned}
			next := old
			test.edit(&next)
			if _, err := checkWrite(self, hostA, write("host/a", must.Get(json.Marshal(old)), must.Get(json.Marshal(next)))); (err == nil) != allowed {
				t.Errorf("%s, cordoned %v: got %v", test.name, cordoned, err)
			}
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
		{"a host registers", pki.Host, "host/a", "", `{"name":"a","rack":"","addr":"10.0.0.1"}`, 0},
		{"but not as another", pki.Host, "host/b", "", `{"name":"b","rack":"","addr":"10.0.0.1"}`, denied},
		{"nor under another's key", pki.Host, "host/b", "", `{"name":"a"}`, invalid},
		{"nor deletes its VM", pki.Host, "vm/db", `{"name":"db","host":"a"}`, "", denied},
		{"nor lifts its revocation", pki.Host, "revoked", `{"host a":1}`, "", denied},
		{"nor writes a token", pki.Host, "document/invitation/x", "", "{}", denied},
		{"nor what domains may use", pki.Host, "domains-may-use", "", `{"serial":1,"entries":["/"]}`, denied},
		{"nor a tombstone", pki.Host, "tombstone/1/x", "", "{}", denied},
		{"a viewer changes nothing", pki.Viewer, "host/a", "", `{"name":"a"}`, denied},
		{"nor does a reflector", pki.Reflector, "vm/db", "", `{"name":"db","host":"a"}`, denied},
		{"a thief cannot delete his revocation before it is heard", pki.Operator, "revoked/operator a", `{"operator a":7}`, "", invalid},
		{"nor lower it", pki.Operator, "revoked/operator a", `{"operator a":7}`, `{"operator a":1,"operator b":9}`, invalid},
		{"nor keep it out by damaging its record", pki.Controller, "revoked/operator a", "junk", `{"operator a":7}`, 0},
		{"a controller may", pki.Controller, "vm/db", "", `{"name":"db"}`, 0},
		{"but not with garbage", pki.Controller, "vm/db", "", `{"name":`, invalid},
	}
	for _, test := range tests {
		_, err := checkWrite(self, pki.Peer{Role: test.role, Name: "a"}, write(test.key, []byte(test.old), []byte(test.next)))
		if test.want == 0 && err != nil || test.want != 0 && connect.CodeOf(err) != test.want {
			t.Errorf("%s: got %v, want %v", test.name, err, test.want)
		}
	}
}

func FuzzCheckWrite(f *testing.F) {
	seed, _ := proto.Marshal(write("vm/db", nil, must.Get(json.Marshal(claimAfterAWipe(authority)))))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, wire []byte) {
		var req ledgerv1.WriteRequest
		if proto.Unmarshal(wire, &req) != nil {
			return
		}
		if _, err := checkWrite(self, pki.Peer{Role: pki.Viewer, Name: "a"}, &req); err == nil {
			t.Error("a viewer may write")
		}
		if _, err := checkWrite(self, pki.Peer{Role: pki.Host, Name: "a"}, &req); err != nil {
			return
		}
		for _, change := range req.Changes {
			if key := change.Old.Key; key != "host/a" && !strings.HasPrefix(key, "vm/") || len(change.Value) == 0 {
				t.Errorf("a host may write %q to %s", change.Value, key)
			}
		}
	})
}

// BenchmarkCheckClaim is the store's extra work for each VM after a wipe.
func BenchmarkCheckClaim(b *testing.B) {
	vm := claimAfterAWipe(authority)
	req := write("vm/db", nil, must.Get(json.Marshal(vm)))
	for b.Loop() {
		must.Get(checkWrite(self, hostA, req))
	}
	b.ReportMetric(float64(len(must.Get(json.Marshal(vm.Permit)))), "permit-bytes")
}

// An agent of release 0.2.0 registers with its holds as it has decoded them.
func TestAHostMayDropAHoldsMarksAndChangeNothingElseOfIt(t *testing.T) {
	heldWith := func(reason string, marks fleet.RolloutMarks) []byte {
		h := fleet.Host{Name: "a", Addr: netip.MustParseAddr("10.0.0.1")}
		h.SetHolds([]fleet.Hold{{Maintenance: "night.r0.1", Reason: reason, RolloutMarks: marks}})
		return must.Get(json.Marshal(h))
	}
	marks := fleet.RolloutMarks{Rollout: "night", CommandOf: "night"}
	for next, allowed := range map[string]bool{
		string(heldWith("patch", marks)):                               true,
		string(heldWith("patch", fleet.RolloutMarks{})):                true,
		string(heldWith("patch", fleet.RolloutMarks{TakenOver: true})): false,
		string(heldWith("other", fleet.RolloutMarks{})):                false,
	} {
		if _, err := Check(self, hostA, write(ledgerv1.HostPrefix+"a", heldWith("patch", marks), []byte(next))); (err == nil) != allowed {
			t.Errorf("writing %s gives %v", next, err)
		}
	}
}
