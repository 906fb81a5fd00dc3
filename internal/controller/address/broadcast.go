package address

import (
	"errors"
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
)

// ErrTooLarge is in the error of a VM or a virtual IP that needs a smaller tenant.
var ErrTooLarge = errors.New("broadcast and multicast work for no more")

// AllowLargeTenants lets a tenant that has no virtual IPs outgrow its broadcasts.
func (b *Book) AllowLargeTenants() { b.allowsLarge = true }

// checkSize fails if a new VM would end its tenant's broadcasts unasked, or its virtual IPs at all.
func (b *Book) checkSize(vm fleet.Spec) error {
	n := b.tenants[vm.Tenant]
	switch size := len(n.macs); {
	case size >= fleet.MaxBroadcastVMs && (len(n.virtual) > 0 || vm.Virtual != ""):
		return fmt.Errorf("tenant %s has %d VMs, and %w than %d; virtual IPs need those, so use another tenant, or have no virtual IPs in this one", vm.Tenant, size, ErrTooLarge, fleet.MaxBroadcastVMs)
	case size == fleet.MaxBroadcastVMs && !b.allowsLarge:
		return fmt.Errorf("tenant %s has %d VMs, and %w; use another tenant, or give those up with `ferry vm create --without-broadcast`", vm.Tenant, size, ErrTooLarge)
	}
	return nil
}

// CheckChange fails if the change allows a virtual IP in a tenant that has no broadcasts.
func (b *Book) CheckChange(vm fleet.Spec, change Change) error {
	if size := len(b.network(vm.Tenant, vm.VNI).macs); size > fleet.MaxBroadcastVMs && len(change.allow) > 0 {
		return fmt.Errorf("tenant %s has %d VMs, and %w than %d; virtual IPs need those, so split the tenant", vm.Tenant, size, ErrTooLarge, fleet.MaxBroadcastVMs)
	}
	return nil
}
