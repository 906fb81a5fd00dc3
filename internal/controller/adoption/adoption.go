// Package adoption decides what the ledger's record of a libvirt domain should be.
//
// An interface joins a tenant's network only if the operator has said so, and only with the
// addresses that its guest already uses. The package does no I/O, and assigns no address.
package adoption

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// maxAttachments keeps a VM's record to a few kilobytes.
const maxAttachments = 8

// Wishes are what an operator asks for the domains of one request.
type Wishes struct {
	request *ferryv1.AdoptDomainsRequest
	tenants map[string]string // by MAC or bridge
	nics    map[fleet.MAC]fleet.NIC
}

// Parse checks a request.
func Parse(request *ferryv1.AdoptDomainsRequest) (Wishes, error) {
	w := Wishes{request, map[string]string{}, map[fleet.MAC]fleet.NIC{}}
	for key, tenant := range fleet.InOrder(request.Join) {
		if mac := new(fleet.MAC); mac.UnmarshalText([]byte(key)) == nil {
			key = mac.String()
		}
		w.tenants[key] = cmp.Or(tenant, ferryv1.DefaultTenant)
	}
	for key, texts := range fleet.InOrder(request.Ips) {
		var nic fleet.NIC
		macErr := nic.MAC.UnmarshalText([]byte(key))
		addrs, err := fleet.ParseAddrs(strings.Split(texts, ","))
		if err := cmp.Or(macErr, err); err != nil {
			return w, err
		}
		for _, ip := range addrs.All() {
			slot := &nic.IP6
			if ip.Is4() {
				slot = &nic.IP
			}
			if slot.IsValid() {
				return w, fmt.Errorf("the interface %s is given both %s and %s; it has one address of each family, and `ferry vm virtual-ip` allows more", nic.MAC, *slot, ip)
			}
			*slot = ip
		}
		w.nics[nic.MAC] = nic
	}
	_, err := request.Policy.Apply(fleet.DefaultPolicy)
	return w, err
}

// CheckUsed fails if the request names a bridge or a MAC that none of the domains has. A mistyped
// one would leave an interface outside its tenant's network.
func (w Wishes) CheckUsed(domains []*agentv1.Domain) error {
	exists, joins := map[string]bool{}, map[string]bool{}
	for _, domain := range domains {
		for _, card := range domain.Interfaces {
			mac := fleet.MAC(card.Mac).String()
			exists[card.Bridge] = true
			exists[mac] = true
			joins[mac] = w.tenantOf(card) != ""
		}
	}
	for key := range fleet.InOrder(w.tenants) {
		if !exists[key] {
			return fmt.Errorf("none of those domains has an interface on a bridge or network %q, or with that MAC; see `virsh domiflist`", key)
		}
	}
	for key := range fleet.InOrder(w.request.Ips) {
		var mac fleet.MAC
		if mac.UnmarshalText([]byte(key)) == nil && !joins[mac.String()] {
			return fmt.Errorf("an address is given for %s, but no interface with that MAC is to join a tenant's network; see --join", mac)
		}
	}
	return nil
}

func (w Wishes) tenantOf(card *agentv1.DomainInterface) string {
	return cmp.Or(w.tenants[fleet.MAC(card.Mac).String()], w.tenants[card.Bridge])
}

// Draft returns the spec of a domain that is new to Ferry, without its interfaces, and those of
// them that are to join a tenant's network. Attach puts the two together.
func (w Wishes) Draft(domain *agentv1.Domain) (spec fleet.Spec, joining []fleet.Attachment, err error) {
	spec, err = (&ferryv1.Spec{
		Name: domain.Name, Group: w.request.Group, Memory: domain.Memory, Policy: w.request.Policy,
		Hypervisor: &ferryv1.Spec_Libvirt{Libvirt: &ferryv1.Libvirt{Uuid: domain.Uuid}},
	}).Fleet()
	if err != nil {
		return spec, nil, err
	}
	for _, card := range domain.Interfaces {
		if w.tenantOf(card) == "" {
			continue
		}
		attachment, err := w.attachmentOf(card)
		if err != nil {
			return spec, nil, fmt.Errorf("the interface %s cannot join a tenant's network: %w", fleet.MAC(card.Mac), err)
		}
		joining = append(joining, attachment)
	}
	if len(joining) > maxAttachments {
		return spec, nil, fmt.Errorf("at most %d interfaces of one domain can join tenants' networks, and not %d", maxAttachments, len(joining))
	}
	return spec, joining, nil
}

func (w Wishes) attachmentOf(card *agentv1.DomainInterface) (a fleet.Attachment, err error) {
	mac := fleet.MAC(card.Mac)
	given := w.nics[mac]
	switch {
	case card.Obstacle != "":
		return a, errors.New(card.Obstacle)
	case given.IP.IsValid():
	case len(card.Ips) == 1:
		given.IP, _ = netip.ParseAddr(card.Ips[0]) // package boundary has checked it
	default:
		return a, fmt.Errorf("libvirt knows %d IPv4 addresses for it, and not one; give the guest's own with --ip %s=ADDRESS", len(card.Ips), mac)
	}
	// This checks the tenant's name and the addresses as for any new VM.
	asked := ferryv1.SpecOf(fleet.Spec{Name: "interface", Tenant: w.tenantOf(card), Memory: fleet.MiB, NIC: fleet.NIC{MAC: mac, IP: given.IP, IP6: given.IP6}})
	checked, err := asked.Fleet()
	return fleet.Attachment{Tenant: checked.Tenant, NIC: checked.NIC}, err
}

// Attach completes a draft.
func Attach(spec fleet.Spec, joined []fleet.Attachment, domain *agentv1.Domain) (fleet.Spec, error) {
	if len(joined) == 0 {
		digest := sha256.Sum256([]byte(domain.Uuid))
		joined = []fleet.Attachment{{Tenant: domain.Tenant, NIC: fleet.NIC{MAC: fleet.MAC(digest[:])}}} // which then only says whose it is
	}
	spec.Tenant = joined[0].Tenant
	spec.NIC = joined[0].NIC
	spec.Domain.More = fleet.AttachmentsOf(joined[1:]...)
	return Refresh(spec, domain)
}

// ErrEdited means that a domain cannot be taken back until an operator acts.
var ErrEdited = errors.New("the domain has been edited")

// CheckRelease fails if a domain that libvirt has started again would have no network after a release. The
// hook has taken its interfaces off their bridges, and only libvirt can put back a VLAN, an isolation or a limit.
func CheckRelease(spec fleet.Spec, domain *agentv1.Domain) error {
	for _, nic := range spec.NICs() {
		for _, card := range domain.Interfaces {
			if fleet.MAC(card.Mac) == nic.MAC && card.Obstacle != "" {
				return fmt.Errorf("the interface %s of %s was edited, and Ferry cannot put it back on its bridge: %s\n  try: shut %[2]s down, release it, and start it again with virsh", nic.MAC, domain.Name, card.Obstacle)
			}
		}
	}
	return nil
}

// Refresh brings a spec up to date with its domain, whose definition may have changed since it last ran.
func Refresh(spec fleet.Spec, domain *agentv1.Domain) (fleet.Spec, error) {
	if domain.Paused {
		return spec, fmt.Errorf("the domain is paused; see `virsh domstate --reason %s`", domain.Name)
	}
	nics := spec.NICs()
	for _, nic := range nics {
		usable := func(card *agentv1.DomainInterface) bool { return fleet.MAC(card.Mac) == nic.MAC && card.Obstacle == "" }
		if !slices.ContainsFunc(domain.Interfaces, usable) {
			return spec, fmt.Errorf("%w: it no longer has an interface %s that can join a tenant's network; run `ferry vm release %s`, and adopt it again", ErrEdited, nic.MAC, domain.Name)
		}
	}
	spec.Memory = fleet.Bytes(domain.Memory)
	spec.Guest.CPUs = int(domain.Cpus)
	spec.Domain.Bridged = len(domain.Interfaces) - len(nics)
	return spec, nil
}

// CheckSame fails if the wishes ask for a domain that is adopted already to be other than it is.
func (w Wishes) CheckSame(spec fleet.Spec, domain *agentv1.Domain) error {
	if group := w.request.Group; group != "" && group != spec.Group {
		return fmt.Errorf("the domain is adopted already, and not in the group %s; first run `ferry vm release %s`", group, domain.Name)
	}
	if policy, _ := w.request.Policy.Apply(spec.Policy); policy != spec.Policy { // Parse has checked it
		return fmt.Errorf("the domain is adopted already, with another policy; leave the policy out, or first change it with `ferry vm policy %s`", domain.Name)
	}
	for _, card := range domain.Interfaces {
		tenant, mac := w.tenantOf(card), fleet.MAC(card.Mac)
		granted := tenant == ""
		for seen := range spec.PerNIC() {
			sameAddresses := seen.IP == cmp.Or(w.nics[mac].IP, seen.IP) && seen.IP6 == cmp.Or(w.nics[mac].IP6, seen.IP6)
			granted = granted || seen.MAC == mac && seen.Tenant == tenant && sameAddresses
		}
		if !granted {
			return fmt.Errorf("the domain is adopted already, with its interface %s on another network or address; first run `ferry vm release %s`", mac, domain.Name)
		}
	}
	return nil
}
