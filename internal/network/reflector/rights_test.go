package reflector

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/endpoint"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/session"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

type claimFilter struct {
	atomic.Pointer[[]location.Right]
}

func (f *claimFilter) SetRights(rights []location.Right) error {
	f.Store(&rights)
	return nil
}

func (*claimFilter) AddRights([]location.Right) error { return nil }

func TestEndpointsFollowWhoMayHoldEachVirtualIP(t *testing.T) {
	r := newRig(t)
	servers := []server{r.reflector(Config{}), r.reflector(Config{})}
	filter := new(claimFilter)
	config := endpoint.Config{Addr: r.register("a"), Reflectors: addrsOf(servers), Identity: r.store.Identity(pki.Host, "a"), Rights: filter, Log: quiet}
	r.background(must.Get(endpoint.New(config, meshInstaller{servers[0].Reflector})).Run)
	var want []location.Right
	await := func() {
		r.eventually("the endpoint has the rights", func() bool {
			has := filter.Load()
			return has != nil && slices.Equal(*has, location.SortRights(want))
		})
	}
	await()

	var addrs []netip.Addr
	for i := range byte(60) {
		addrs = append(addrs, netip.AddrFrom4([4]byte{100, 65, 0, 1 + i}))
	}
	var vms []fleet.VM
	for range 4 { // more than one message holds
		vm := r.newVM("a")
		vm.Virtual = fleet.AddrsOf(addrs...)
		vms, want = append(vms, r.write(vm)), append(want, location.RightsOf(vm.Spec)...)
	}
	await()
	r.delete(vms[0])
	want = slices.DeleteFunc(want, func(right location.Right) bool { return right.MAC == vms[0].MAC })
	await()
}

func TestAWipeTakesNoRightAway(t *testing.T) {
	gateway, frr := netip.MustParseAddr("fd00::1"), netip.MustParseAddr("10.0.0.1")
	router := fleet.VM{Spec: fleet.Spec{Name: "router", NIC: fleet.NIC{VNI: 7, MAC: fleet.MAC{2}, IP6: gateway, Network: fleet.Network{Gateway6: gateway}}}}
	lister := newRightLister()
	lister.update(ledger.Update{Reset: true, Incarnation: "first", VMs: []fleet.VM{router}, Hosts: []fleet.Host{{Name: "frr", Addr: frr, ThirdParty: true}, {Name: "a"}}})
	lister.update(ledger.Update{Reset: true, Incarnation: "second"})
	nobody, linkLocal := location.Key{VNI: 7}, netip.MustParseAddr("fe80::1")
	want := []location.Right{{Addr: frr}, {Key: nobody, Addr: gateway}, {Key: nobody, Addr: linkLocal}, {Key: location.KeyOf(router.NIC), Addr: linkLocal}}
	if got := lister.list().Rights; !slices.Equal(got, want) {
		t.Errorf("the rights are %v, want %v", got, want)
	}
}

// Bug 69.
func TestGatewaysAreReservedOnlyWhileAThirdPartyIsKnown(t *testing.T) {
	gateway, frr := netip.MustParseAddr("10.1.0.1"), netip.MustParseAddr("10.0.0.1")
	lister := newRightLister()
	lister.update(ledger.Update{VMs: []fleet.VM{{Spec: fleet.Spec{Name: "web", NIC: fleet.NIC{VNI: 7, MAC: fleet.MAC{2}, Network: fleet.Network{Gateway: gateway}}}}}})
	if got := lister.list().Rights; len(got) > 0 {
		t.Errorf("with no third party, the rights are %v", got)
	}
	lister.update(ledger.Update{Hosts: []fleet.Host{{Name: "frr", Addr: frr, ThirdParty: true}}})
	if got, want := lister.list().Rights, []location.Right{{Addr: frr}, {Key: location.Key{VNI: 7}, Addr: gateway}}; !slices.Equal(got, want) {
		t.Errorf("the rights are %v, want %v", got, want)
	}
}

// Routes wait while a sweep works out what each peer lacks.
func TestAChangeOfRightsIsWorkedOutOnceForAllPeers(t *testing.T) {
	r := new(Reflector)
	r.rightList.Store(&location.RightList{Revision: 1, Rights: []location.Right{{Addr: netip.MustParseAddr("10.0.0.1")}}})
	workedOut := map[*byte]bool{}
	for range 10 {
		p := &peer{Session: &session.Session{Speaker: evpn.Speaker{Ferry: true}}, r: r}
		p.rightList.Store(noRights)
		p.sendRights(func(messages []byte) bool {
			workedOut[&messages[0]] = true
			return true
		})
	}
	if len(workedOut) != 1 {
		t.Errorf("the change was worked out %d times", len(workedOut))
	}
}
