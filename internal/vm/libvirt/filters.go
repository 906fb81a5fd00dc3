package libvirt

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

// This file reads the addresses that libvirt's network filters have learned for a guest. libvirt has
// no call for that, and does not migrate them.

// A Learner is an interface whose filter needs the guest's address, and is not given it.
type Learner struct {
	MAC    fleet.MAC `json:"mac"`
	Device string    `json:"-"` // its TAP on this host

	// Snoops means that it learns from DHCP's replies. Any other takes the address of the guest's first packet.
	Snoops bool    `json:"snoops,omitzero"`
	Leases []Lease `json:"leases,omitzero"`
}

// A Lease is one address that a filter lets through. Only a filter that snoops knows a server or a time.
type Lease struct {
	IP     netip.Addr    `json:"ip"`
	Server netip.Addr    `json:"server,omitzero"`
	Left   time.Duration `json:"left,omitzero"`
}

// Knows reports whether the filter has all of those addresses.
func (l Learner) Knows(leases []Lease) bool {
	return !slices.ContainsFunc(leases, func(wanted Lease) bool {
		return !slices.ContainsFunc(l.Leases, func(known Lease) bool { return known.IP == wanted.IP })
	})
}

func (l Learner) knowsAllOf(other Learner) bool { return l.MAC == other.MAC && l.Knows(other.Leases) }

// LearnersOf returns those of a running domain.
func (c *Conn) LearnersOf(live *Definition) (learners []Learner, err error) {
	for i, card := range live.Interfaces() {
		filter := live.xml.Devices.Interfaces[i].FilterRef
		if filter == nil {
			continue
		}
		texts, err := c.filterTree(filter.Filter)
		if err != nil {
			return nil, err
		}
		given := map[string]string{}
		for _, parameter := range filter.Parameters {
			given[parameter.Name] = parameter.Value
			texts += " " + parameter.Value
		}
		if given["IP"] != "" || !usesAddress.MatchString(texts) || strings.Contains(texts, "<parameter name='IP'") {
			continue
		}
		learner := Learner{MAC: card.MAC, Device: card.Device, Snoops: strings.EqualFold(given["CTRL_IP_LEARNING"], "dhcp")}
		if learner.Snoops {
			learner.Leases, err = c.daemon.snooped(live.UUID(), card.MAC)
		} else {
			learner.Leases, err = learnedFromPacket(card.Device, texts)
		}
		if err != nil {
			return nil, fmt.Errorf("read what the network filter of %s has learned: %w", live.Name(), err)
		}
		learners = append(learners, learner)
	}
	return learners, nil
}

var (
	usesAddress = regexp.MustCompile(`\$IP\b`)
	ipv4Address = regexp.MustCompile(`\d+\.\d+\.\d+\.\d+`)
)

// filterTree returns the XML of a filter, and of all that it includes.
func (c *Conn) filterTree(root string) (texts string, err error) {
	names := []string{root}
	for next := 0; next < len(names); next++ {
		filter, err := c.NwfilterLookupByName(names[next])
		if err != nil {
			return "", err
		}
		text, err := c.NwfilterGetXMLDesc(filter, 0)
		if err != nil {
			return "", err
		}
		texts += text
		if _, err := vet.Walk(text, func(p vet.Part) {
			if p.Kind == "filterref" && !slices.Contains(names, p.Get("filter")) {
				names = append(names, p.Get("filter"))
			}
		}); err != nil {
			return "", err
		}
	}
	return texts, nil
}

// snooped reads the daemon's journal of leases. A later line replaces an earlier one for the same
// address, and a released lease has the time zero. The leases keep their order, since libvirt 9 makes
// rules for only the first.
func (d Daemon) snooped(uuid string, mac fleet.MAC) (leases []Lease, err error) {
	text, err := os.ReadFile(filepath.Join(filepath.Dir(d.pidFiles()), "network/nwfilter.leases"))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for line := range strings.Lines(string(text)) {
		var ends int64
		var owner, ip, server string
		if _, err := fmt.Sscanln(line, &ends, &owner, &ip, &server); err != nil || !strings.EqualFold(owner, uuid+"-"+mac.String()) {
			continue
		}
		lease := Lease{Left: time.Until(time.Unix(ends, 0))}
		lease.IP, _ = netip.ParseAddr(ip) // the daemon wrote both
		lease.Server, _ = netip.ParseAddr(server)
		if i := slices.IndexFunc(leases, func(l Lease) bool { return l.IP == lease.IP }); i >= 0 {
			leases[i] = lease
		} else {
			leases = append(leases, lease)
		}
	}
	return slices.DeleteFunc(leases, func(l Lease) bool { return l.Left <= 0 }), err
}

// learnedFromPacket finds the one address in a TAP's rules that its filters do not spell out.
func learnedFromPacket(device, filters string) ([]Lease, error) {
	// `ebtables -L` rewrites each chain's policy, and so can fail, or make libvirt's own commands fail.
	rules, err := exec.Command("timeout", fmt.Sprint(CallTimeout.Seconds()), "ebtables-save").Output()
	if err != nil {
		return nil, fmt.Errorf("ebtables-save: %w", err)
	}
	ownChain := regexp.MustCompile(`^-A (libvirt-)?[IO]-` + regexp.QuoteMeta(device) + `[- ]`)
	spelledOut := ipv4Address.FindAllString(filters, -1)
	var found []Lease
	for rule := range strings.Lines(string(rules)) {
		if !ownChain.MatchString(rule) {
			continue
		}
		for word := range strings.FieldsSeq(rule) {
			ip, _ := netip.ParseAddr(word) // most words are none
			if ip.Is4() && ip.IsGlobalUnicast() && !slices.Contains(spelledOut, word) && !slices.Contains(found, Lease{IP: ip}) {
				found = append(found, Lease{IP: ip})
			}
		}
	}
	if len(found) != 1 {
		return nil, nil // the next host learns it as this one did
	}
	return found, nil
}

// checkNoOldLease fails if this host's filter remembers another address from an earlier stay of the
// domain. libvirt would make its rules for that one, and has no call that ends a lease.
func (d Daemon) checkNoOldLease(running string, source []Learner) error {
	for _, theirs := range source {
		if !theirs.Snoops || len(theirs.Leases) == 0 {
			continue
		}
		definition, err := Parse(running)
		if err != nil {
			return err
		}
		ours, err := d.snooped(definition.UUID(), theirs.MAC)
		if err != nil {
			return err
		}
		if len(ours) > 0 && !theirs.Knows(ours[:1]) {
			return fmt.Errorf("its network filter has an old lease of %v for the interface %s, and would cut the guest off; "+
				"choose another host, or wait %v for that lease to end", ours[0].IP, theirs.MAC, ours[0].Left.Round(time.Second))
		}
	}
	return nil
}

// CheckNoNewLease fails if a filter has snooped an address since the offer was made. It makes no
// call to the daemon, and so suits a pause.
func (d Daemon) CheckNoNewLease(uuid string, offer Offer) error {
	for _, offered := range offer.Origin.Learners {
		if !offered.Snoops {
			continue
		}
		leases, err := d.snooped(uuid, offered.MAC)
		if err != nil {
			return err
		}
		if !offered.Knows(leases) {
			return fmt.Errorf("the interface %s has leased another address during the move", offered.MAC)
		}
	}
	return nil
}
