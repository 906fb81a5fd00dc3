package forwarder

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/cilium/ebpf"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
)

// A Table reads the routes that the kernel forwards by.
type Table struct {
	routes  *ebpf.Map
	routes6 *ebpf.Map
}

// OpenTable opens the routes of this network namespace's host, whether or not
// its agent is running.
func OpenTable() (*Table, error) {
	links, err := openLinks()
	if err != nil {
		return nil, err
	}
	defer links.Close()
	tunnel, err := links.LinkByName(tunnelName)
	if err != nil {
		return nil, fmt.Errorf("find the tunnel %s: %w (has an agent run here?)", tunnelName, err)
	}
	all, err := tablesOf(links, tunnel)
	if err != nil {
		return nil, err
	}
	defer all.close()
	if all["routes"] == nil {
		return nil, fmt.Errorf("%s has no routes yet (the agent is still starting)", tunnelName)
	}
	table := &Table{all["routes"], all["routes6"]}
	delete(all, "routes")
	delete(all, "routes6")
	return table, nil
}

// Close lets go of the table.
func (t *Table) Close() error { return errors.Join(t.routes.Close(), t.routes6.Close()) }

// Lookup returns the route installed for key, if there is one.
// It reads until two lookups agree, for the reasons given at read_entry in tables.h.
func (t *Table) Lookup(key location.Key) (location.Route, bool, error) {
	last, _, err := t.lookupOnce(key)
	for err == nil {
		route, found, err := t.lookupOnce(key)
		if err != nil || route == last {
			return route, found, err
		}
		last = route
	}
	return location.Route{}, false, err
}

// lookupOnce is right only while nothing changes the routes.
func (t *Table) lookupOnce(key location.Key) (location.Route, bool, error) {
	var route kernelRoute
	err := t.routes.Lookup(keyOf(key), &route)
	if errors.Is(err, ebpf.ErrKeyNotExist) {
		return location.Route{}, false, nil
	}
	if err != nil {
		return location.Route{}, false, fmt.Errorf("look up the route of %s: %w", key, err)
	}
	found := routeOf(keyOf(key), route)
	found.IP6, err = t.ip6Of(key)
	return found, true, err
}

// Routes returns every installed route.
func (t *Table) Routes() (routes []location.Route, err error) {
	if err := t.eachRoute(func(route location.Route) { routes = append(routes, route) }); err != nil {
		return nil, err
	}
	return routes, t.addIP6s(routes)
}

// eachRoute leaves out the routes' IPv6 addresses.
func (t *Table) eachRoute(visit func(location.Route)) error {
	if err := readAll(t.routes, func(key kernelKey, value kernelRoute) { visit(routeOf(key, value)) }); err != nil {
		return fmt.Errorf("read the installed routes: %w", err)
	}
	return nil
}

func readAll[K, V any](table *ebpf.Map, each func(K, V)) error {
	keys, values := make([]K, routesPerLookup), make([]V, routesPerLookup)
	for cursor := new(ebpf.MapBatchCursor); ; {
		n, err := table.BatchLookup(cursor, keys, values, nil)
		for i := range n {
			each(keys[i], values[i])
		}
		if errors.Is(err, ebpf.ErrKeyNotExist) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// Install makes the kernel forward by route, in one step, in place of whatever
// route its key had. A tombstone removes that one.
func (f *Forwarder) Install(route location.Route) error {
	if !f.needsTunnel.Swap(true) {
		f.becomeFit()
	}
	f.routing.Lock()
	defer f.routing.Unlock()
	if err := f.install(route); err != nil {
		return fmt.Errorf("install route %s: %w", route, err)
	}
	return nil
}

func (f *Forwarder) install(route location.Route) error {
	old, _, err := f.lookupOnce(route.Key)
	if err != nil {
		return err
	}
	if old.IP.IsValid() && (route.Deleted() || route.IP != old.IP) {
		if err := f.unbind(f.kernel.Addresses, addressOf(old), old.Key, old.IP); err != nil {
			return err
		}
	}
	if old.IP6.IsValid() && (route.Deleted() || route.IP6 != old.IP6) {
		if err := f.unbind6(old); err != nil {
			return err
		}
	}
	if route.Deleted() {
		return errors.Join(f.noteTombstone(route), f.removeMember(route.Key), remove(f.routes, keyOf(route.Key)))
	}
	if route.Host != f.lastAdmitted { // a table arrives host by host
		if err := f.Admit(route.Host); err != nil {
			return err
		}
		f.lastAdmitted = route.Host
	}
	value := kernelRoute{Host: hostNumber(route.Host), Sequence: route.Sequence}
	if route.IP.Is4() {
		value.Ip = route.IP.As4()
		if err := f.bind(f.kernel.Addresses, addressOf(route), route.Key, route.IP); err != nil {
			return err
		}
	}
	if route.IP6.IsValid() {
		if err := f.bind6(route); err != nil {
			return err
		}
	}
	if err := f.routes.Put(keyOf(route.Key), value); err != nil {
		return err
	}
	return f.addMember(route.Key)
}

func keyOf(key location.Key) kernelKey {
	return kernelKey{Vni: key.VNI, Mac: kernelMac{Bytes: key.MAC}}
}

func addressOf(route location.Route) kernelAddress {
	return kernelAddress{Vni: route.VNI, Ip: route.IP.As4()}
}

func routeOf(key kernelKey, value kernelRoute) location.Route {
	route := location.Route{Key: location.Key{VNI: key.Vni, MAC: key.Mac.Bytes}, Host: hostAddr(value.Host), Sequence: value.Sequence}
	if ip := netip.AddrFrom4(value.Ip); !ip.IsUnspecified() {
		route.IP = ip
	}
	return route
}

// Unanswered returns those of the installed routes for one of whose addresses the kernel answers with no
// MAC, or with one that has no route with that address. Two routes with one address are the ledger's to judge.
func (f *Forwarder) Unanswered(installed map[location.Key]location.Route) (keys []location.Key, err error) {
	owners := make(map[kernelAddress]fleet.MAC, len(installed))
	if err := readAll(f.kernel.Addresses, func(address kernelAddress, owner kernelMac) { owners[address] = owner.Bytes }); err != nil {
		return nil, fmt.Errorf("read the installed addresses: %w", err)
	}
	for key, route := range installed {
		answered := !route.IP.Is4() || installed[location.Key{VNI: key.VNI, MAC: owners[addressOf(route)]}].IP == route.IP
		if answered && route.IP6.IsValid() {
			var owner kernelMac
			answered = f.kernel.Addresses6.Lookup(address6Of(route), &owner) == nil && installed[location.Key{VNI: key.VNI, MAC: owner.Bytes}].IP6 == route.IP6
		}
		if !answered {
			keys = append(keys, key)
		}
	}
	return keys, nil
}
