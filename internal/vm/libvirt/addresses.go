package libvirt

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

// This file handles a console that listens on one of the source's addresses. The console gets the
// corresponding address of the destination.

// Listeners are the addresses of its own host that a domain listens on, by how its definitions spell them.
type Listeners map[string]HostAddress

// A HostAddress is one that a host has.
type HostAddress struct {
	Prefix    netip.Prefix `json:"prefix"`
	Interface string       `json:"interface"`
	IsAgents  bool         `json:"is_agents,omitzero"` // Ferry knows the host by it
}

// listeningAttributes name the address on which a part listens.
var listeningAttributes = map[string]string{"devices/graphics": "listen", "devices/graphics/listen": "address", "devices/serial/source": "host"}

// replaceListeners calls replace for each address on which a definition listens.
func replaceListeners(definition string, replace func(address string) string) (string, error) {
	return vet.Walk(definition, func(p vet.Part) {
		if attribute := listeningAttributes[p.Kind]; p.Get(attribute) != "" && p.Get("mode") != "connect" {
			p.Set(attribute, replace(p.Get(attribute)))
		}
	})
}

// listenersOf is for the domain's present host, whose agent has that address.
func listenersOf(agent netip.Addr, definitions ...string) (Listeners, error) {
	var names []string
	for _, definition := range definitions {
		if _, err := replaceListeners(definition, func(name string) string { names = append(names, name); return name }); err != nil {
			return nil, err
		}
	}
	if len(names) == 0 {
		return nil, nil
	}
	own, err := hostAddresses(agent)
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	listeners := Listeners{}
	for _, name := range names {
		resolved, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", name) // a name that leads nowhere is left as it is
		for _, address := range own {
			if slices.ContainsFunc(resolved, func(a netip.Addr) bool { return a.Unmap() == address.Prefix.Addr() }) {
				listeners[name] = cmp.Or(listeners[name], address)
			}
		}
	}
	return listeners, err
}

// hostAddresses leaves out those that every host has, such as 127.0.0.1.
func hostAddresses(agent netip.Addr) (all []HostAddress, err error) {
	links, err := net.Interfaces()
	for _, link := range links {
		addresses, _ := link.Addrs() // the interface may have gone
		for _, address := range addresses {
			if prefix, err := netip.ParsePrefix(address.String()); err == nil && prefix.Addr().IsGlobalUnicast() {
				all = append(all, HostAddress{prefix, link.Name, prefix.Addr() == agent})
			}
		}
	}
	return all, err
}

// counterpart finds the address among a destination's that plays the same part as the source's.
// It never settles for just any address, which could open a console to another network.
func (theirs HostAddress) counterpart(own []HostAddress) (netip.Addr, bool) {
	for _, matches := range []func(HostAddress) bool{
		func(ours HostAddress) bool { return ours.Prefix.Addr() == theirs.Prefix.Addr() },
		func(ours HostAddress) bool { return ours.IsAgents && theirs.IsAgents },
		func(ours HostAddress) bool { return ours.Prefix.Masked() == theirs.Prefix.Masked() },
		func(ours HostAddress) bool {
			return ours.Interface == theirs.Interface && ours.IsAgents == theirs.IsAgents && ours.Prefix.Addr().IsPrivate() == theirs.Prefix.Addr().IsPrivate()
		},
	} {
		for _, ours := range own {
			if ours.Prefix.Addr().Is4() == theirs.Prefix.Addr().Is4() && matches(ours) {
				return ours.Prefix.Addr(), true
			}
		}
	}
	return netip.Addr{}, false
}

// rewrite gives a vetted definition this host's addresses in place of the source's.
func (l Listeners) rewrite(agent netip.Addr, definition string) (string, error) {
	if len(l) == 0 {
		return definition, nil
	}
	own, failure := hostAddresses(agent)
	definition, err := replaceListeners(definition, func(name string) string {
		theirs, isTheirs := l[name]
		if ours, found := theirs.counterpart(own); isTheirs && found {
			return ours.String()
		}
		if isTheirs {
			failure = cmp.Or(failure, fmt.Errorf("the domain listens on %.60s, an address of its own host, and this host has none in %v or on %.20s to give it instead",
				name, theirs.Prefix.Masked(), theirs.Interface))
		}
		return name
	})
	return definition, cmp.Or(failure, err)
}
