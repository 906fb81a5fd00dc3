package forwarder

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/cilium/ebpf"

	"github.com/tallowmere/ferry/internal/network/location"
)

// A Table reads the routes that the kernel forwards by.
type Table struct {
	routes *ebpf.Map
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
	routes, err := all["routes"].Clone()
	return &Table{routes}, err
}

// Close lets go of the table.
func (t *Table) Close() error { return t.routes.Close() }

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
	return routeOf(keyOf(key), route), true, nil
}

// Routes returns every installed route.
func (t *Table) Routes() (routes []location.Route, err error) {
	err = t.eachRoute(func(route location.Route) { routes = append(routes, route) })
	return routes, err
}

func (t *Table) eachRoute(visit func(location.Route)) error {
	keys, values := make([]kernelKey, routesPerLookup), make([]kernelRoute, routesPerLookup)
	for cursor := new(ebpf.MapBatchCursor); ; {
		n, err := t.routes.BatchLookup(cursor, keys, values, nil)
		for i := range n {
			visit(routeOf(keys[i], values[i]))
		}
		if errors.Is(err, ebpf.ErrKeyNotExist) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("read the installed routes: %w", err)
		}
	}
}

// Install makes the kernel forward by route, in one step, in place of whatever
// route its key had. A tombstone removes that one.
func (f *Forwarder) Install(route location.Route) error {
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
		if err := f.unbind(old); err != nil {
			return err
		}
	}
	if route.Deleted() {
		return errors.Join(f.removeMember(route.Key), remove(f.routes, keyOf(route.Key)))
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
		if err := f.kernel.Addresses.Put(addressOf(route), kernelMac{Bytes: route.MAC}); err != nil {
			return err
		}
	}
	if err := f.routes.Put(keyOf(route.Key), value); err != nil {
		return err
	}
	return f.addMember(route.Key)
}

// unbind stops answering ARP with route's MAC. Its IP may already have passed
// to another VM, whose route overtook this one's end.
func (f *Forwarder) unbind(route location.Route) error {
	var owner kernelMac
	err := f.kernel.Addresses.Lookup(addressOf(route), &owner)
	if err == nil && owner.Bytes == route.MAC {
		return remove(f.kernel.Addresses, addressOf(route))
	}
	if errors.Is(err, ebpf.ErrKeyNotExist) {
		return nil
	}
	return err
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
