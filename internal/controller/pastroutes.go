package controller

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/address"
	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/fleet"
)

// outbidForgottenRoutes raises the sequences of new VMs whose MACs were chosen. Such a MAC may be that
// of a VM which the store has forgotten, and whose route has yet to be buried.
func (c *Controller) outbidForgottenRoutes(ctx context.Context, t *term, wanted []*ferryv1.NewVM, vms []newVM) error {
	var chosen []*newVM
	var nics []fleet.NIC
	for i := range vms {
		if spec, err := wanted[i].Spec.Fleet(); err == nil && spec.MAC != (fleet.MAC{}) && !vms[i].existed {
			chosen, nics = append(chosen, &vms[i]), append(nics, vms[i].NIC)
		}
	}
	if len(chosen) == 0 {
		return nil
	}
	c.fleet.AskUnasked(ctx)
	if !c.needsMending(t.mender, true) {
		return nil
	}
	tables, err := c.fleet.PastSequences(ctx, nics)
	if err != nil {
		return errorf(connect.CodeFailedPrecondition, "the store may have forgotten a route with the MAC of %s, and %v\n  try: repeat this command in a few seconds; or leave the MAC out, and one is assigned", chosen[0].Name, err)
	}
	for i, vm := range chosen {
		var heard []uint32
		for _, table := range tables {
			heard = append(heard, table[i])
		}
		slices.Sort(heard)
		var highest uint32
		for j, sequence := range heard {
			if audit.Credible(vm.VM, sequence, len(heard)-j) {
				highest = sequence
			}
		}
		if highest < vm.Sequence {
			continue
		}
		if vm.Sequence, err = audit.Outbid(vm.VM, highest); err != nil {
			return connect.NewError(connect.CodeFailedPrecondition, err)
		}
	}
	return nil
}

// forgottenServers returns the routes that lead to other speakers, and that no record explains. Such a speaker has no
// agent to put a record back, so those routes are all that shows its servers' addresses to be taken.
func (c *Controller) forgottenServers(ctx context.Context, t *term) (servers []fleet.Spec, err error) {
	hosts, speakers := c.fleet.Hosts(""), c.otherSpeakers()
	if len(speakers) == 0 || !c.fleet.StoreHasEverForgotten() {
		return nil, nil
	}
	c.fleet.AskUnasked(ctx)
	if !c.needsMending(t.mender, true) {
		return nil, nil
	}
	found, err := c.routes.Audit(ctx, recordsOf(hosts))
	if err != nil {
		return nil, errorf(connect.CodeFailedPrecondition, "the store may have forgotten a server behind another speaker, and the routes cannot be read: %v\n  try: check that a reflector is up, and repeat this command", err)
	}
	for _, d := range found.Differences {
		// A VM that Ferry boots is never behind another speaker, so a later route there is a server's, with that VM's MAC.
		vm, known := c.fleet.VM(d.VM)
		tookOverMAC := known && d.Ahead() && vm.Hypervisor.Abilities().Boots
		if (d.Forgotten() || tookOverMAC) && !d.Has.Deleted() && speakers[d.Has.Host] != "" {
			name := fmt.Sprintf("a server behind %s that the store has forgotten (%s)", speakers[d.Has.Host], d.Has.MAC)
			servers = append(servers, fleet.Spec{Name: name, NIC: nicOf(*d.Has)})
		}
	}
	return servers, nil
}

// otherSpeakers names those that are not declared down, by address.
func (c *Controller) otherSpeakers() map[netip.Addr]string {
	speakers := map[netip.Addr]string{}
	for _, h := range c.fleet.Hosts("") {
		if h.ThirdParty && !h.Down {
			speakers[h.Addr] = h.Name
		}
	}
	return speakers
}

// checkNoServerHasMAC reads the hosts' tables itself, since no audit judges the route of a record that no host has claimed.
func (c *Controller) checkNoServerHasMAC(ctx context.Context, vms []fleet.VM) error {
	speakers := map[string]string{}
	for addr, name := range c.otherSpeakers() {
		speakers[addr.String()] = name
	}
	var nics []fleet.NIC
	for _, vm := range vms {
		if vm.Incarnation != c.fleet.Incarnation() {
			nics = append(nics, vm.NIC)
		}
	}
	if len(speakers) == 0 || len(nics) == 0 || !c.fleet.StoreHasEverForgotten() {
		return nil
	}
	led, err := c.fleet.PastRoutesTo(ctx, slices.Sorted(maps.Keys(speakers)), nics)
	if err != nil {
		return errorf(connect.CodeFailedPrecondition, "the store may have forgotten a server behind another speaker, and %v\n  try: repeat this command in a few seconds", err)
	}
	for _, vm := range vms {
		if speaker := speakers[led[vm.NIC]]; speaker != "" {
			return errServerIsRival(vm.Name, fmt.Sprintf("a server behind %s that the store has forgotten", speaker), vm.MAC.String())
		}
	}
	return nil
}

func errServerIsRival(vm, server, address string) error {
	return errorf(connect.CodeFailedPrecondition, "%s cannot boot, because %s has its address %s; a restore of the store may have brought %[1]s back after it was deleted\n  try: ferry vm delete %[1]s, and register the server again", vm, server, address)
}

// checkNoServerHas fails if one of the addresses is that of a forgotten server on that network.
func (c *Controller) checkNoServerHas(ctx context.Context, t *term, vni uint32, addrs []netip.Addr) error {
	servers, err := c.forgottenServers(ctx, t)
	for _, server := range servers {
		for _, addr := range addrs {
			if server.VNI == vni && (addr == server.IP || addr == server.IP6) {
				return errorf(connect.CodeInvalidArgument, "%s is the address of %s; choose a virtual IP that no VM has as its own", addr, server.Name)
			}
		}
	}
	return err
}

// checkNoServerIsRival is checkNoRivalRuns for forgotten servers. It takes all of a command's VMs, so that
// the routes are compared once, and it passes over those that the command will not boot afresh.
func (c *Controller) checkNoServerIsRival(ctx context.Context, t *term, vms []fleet.VM) error {
	var own audit.Addresses
	var mayBoot []fleet.VM
	for _, vm := range vms {
		if state := c.fleet.State(vm); vm.Hypervisor.Abilities().Boots && !ferryv1.Runs(state) && state != ferryv1.Moving {
			own.Add(vm)
			mayBoot = append(mayBoot, vm)
		}
	}
	if len(mayBoot) == 0 {
		return nil
	}
	servers, err := c.forgottenServers(ctx, t)
	for _, server := range servers {
		if vm, address := own.FindRival(fleet.VM{Spec: server}); address != "" {
			return errServerIsRival(vm.Name, server.Name, address)
		}
	}
	if err != nil {
		return err
	}
	return c.checkNoServerHasMAC(ctx, mayBoot)
}

// checkNoServerIsRivalOfNamed is checkNoServerIsRival for the names of VMs and groups. Those that are
// wrong are left for eachVM to refuse.
func (c *Controller) checkNoServerIsRivalOfNamed(ctx context.Context, t *term, names []string) error {
	if vms, err := c.fleet.VMsNamed(names); err == nil && len(names) > 0 {
		return c.checkNoServerIsRival(ctx, t, vms)
	}
	return nil
}

// reserveServers keeps the servers' addresses from the wanted VMs, unless one of those is that server.
func reserveServers(book *address.Book, servers []fleet.Spec, wanted []*ferryv1.NewVM) {
	for _, server := range servers {
		isWanted := slices.ContainsFunc(wanted, func(w *ferryv1.NewVM) bool {
			spec, err := w.Spec.Fleet()
			return err == nil && spec.Hypervisor == fleet.External && spec.MAC == server.MAC
		})
		if !isWanted {
			reserveServer(book, tenantsOf(wanted), server)
		}
	}
}

// reserveServer keeps a server's addresses from whichever of the tenants has its network.
func reserveServer(book *address.Book, tenants map[string]bool, server fleet.Spec) {
	for tenant := range tenants { // any order
		if book.VNI(tenant) == server.VNI {
			book.Reserve(tenant, server.Name, server.NIC)
		}
	}
}
