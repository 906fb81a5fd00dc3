package address

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Change adds to a VM's virtual IPs, and takes from them.
type Change struct{ allow, revoke []netip.Addr }

// maxChanged is a guess at the virtual IPs of a large group. A change takes time by its square.
const maxChanged = 4096

// ParseChange reads the addresses that are to be allowed, and those to be revoked.
func ParseChange(allow, revoke []string) (Change, error) {
	if n := len(allow) + len(revoke); n > maxChanged {
		return Change{}, fmt.Errorf("one call may name at most %d virtual IPs, not %d", maxChanged, n)
	}
	allowed, errAllow := fleet.ParseAddrs(allow)
	revoked, errRevoke := fleet.ParseAddrs(revoke)
	change := Change{allowed.All(), revoked.All()}
	for _, addr := range change.allow {
		if slices.Contains(change.revoke, addr) {
			return change, fmt.Errorf("%s is to be both allowed and revoked; leave one of the two out", addr)
		}
	}
	return change, cmp.Or(errAllow, errRevoke)
}

// Apply returns the addresses after the change, in order and each once.
func (c Change) Apply(virtual fleet.Addrs) fleet.Addrs {
	addrs := append(virtual.All(), c.allow...)
	addrs = slices.DeleteFunc(addrs, func(addr netip.Addr) bool { return slices.Contains(c.revoke, addr) })
	slices.SortFunc(addrs, netip.Addr.Compare)
	return fleet.AddrsOf(slices.Compact(addrs)...)
}

// CheckVirtual fails unless the VM may have its virtual IPs. The gateway's address
// may be one, so that two routers can share it.
func (b *Book) CheckVirtual(vm fleet.Spec) error {
	if err := vm.Network.CheckVirtual(vm.Virtual); err != nil {
		return err
	}
	taken := b.network(vm.Tenant, vm.VNI).ips
	for _, addr := range vm.Virtual.All() {
		if addr == vm.IP || addr == vm.IP6 || taken[addr] != "" {
			return fmt.Errorf("%s is the address of %s; choose a virtual IP that no VM has as its own", addr, cmp.Or(taken[addr], vm.Name))
		}
	}
	return nil
}

// checkNotVirtual fails if a new VM's own address is another's virtual IP.
func (n *network) checkNotVirtual(vm fleet.Spec) error {
	for _, addr := range []netip.Addr{vm.IP, vm.IP6} {
		if holder := n.virtual[addr]; holder != "" {
			return fmt.Errorf("%s is a virtual IP of %s; leave the address out, and Ferry assigns one", addr, holder)
		}
	}
	return nil
}

// offerGateway gives a new router the gateway's address, unless it states one of its own, another
// VM has the gateway's, or routers share that as a virtual IP. The IPv6 address follows in freeIP6.
func (n *network) offerGateway(vm *fleet.Spec) {
	if vm.Router && !vm.IP.IsValid() && n.isUnused(n.settings.Gateway, *vm) {
		vm.IP = n.settings.Gateway
	}
}
