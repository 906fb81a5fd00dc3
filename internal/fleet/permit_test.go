package fleet

import "testing"

// If this text changes, the permits of all running VMs stop being valid.
func TestTheSignedTextStaysTheSame(t *testing.T) {
	spec := Spec{Name: "db", Tenant: "acme", NIC: NIC{VNI: 7}, Policy: DefaultPolicy, Hypervisor: QEMU, Guest: Guest{Disk: "/d"}, Workload: Workload{Seed: 1}}
	permit := Permit{Serial: 1, Sequence: 2, Host: "a", MoveID: "m", To: "b", Signature: "s"}
	const want = `["ferry permit 1",{"serial":1,"sequence":2,"host":"a","move":"m","to":"b"},` +
		`{"name":"db","tenant":"acme","vni":7,"mac":"00:00:00:00:00:00","ip":"","hypervisor":"qemu","workload":{"seed":1},"guest":{"disk":"/d"}}]`
	if got := string(permit.SignedText(spec)); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}
