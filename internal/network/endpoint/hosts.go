package endpoint

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
)

// A HostFilter decides which addresses may send tunnelled packets to this host.
//
// The routes alone would not do: a VM that has moved to an empty host answers its
// clients a moment before they have any route that leads there.
type HostFilter interface {
	Admit(netip.Addr) error
	Expel(netip.Addr) error

	// Admitted includes those that an earlier process has admitted.
	Admitted() ([]netip.Addr, error)
}

// admittedHosts keeps a filter in step with the newest list that any reflector has sent.
//
// It expels an address only when a list lacks what an older list of the same incarnation
// had. A store that has been restored may merely have forgotten a host.
type admittedHosts struct {
	filter HostFilter

	mu     sync.Mutex
	latest map[netip.Addr]string        // the incarnation that each reflector last named
	newest map[string]location.HostList // of each of those incarnations
	swept  bool                         // see expelStrangers
}

func newAdmittedHosts(filter HostFilter) *admittedHosts {
	return &admittedHosts{filter: filter, latest: map[netip.Addr]string{}, newest: map[string]location.HostList{}}
}

// take applies a reflector's list, unless a newer one is in effect.
func (a *admittedHosts) take(reflector netip.Addr, list location.HostList) (err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.latest[reflector] = list.Incarnation
	named := map[string]bool{}
	for _, incarnation := range a.latest {
		named[incarnation] = true
	}
	maps.DeleteFunc(a.newest, func(incarnation string, _ location.HostList) bool { return !named[incarnation] })

	inEffect := a.newest[list.Incarnation]
	if a.filter == nil || list.Revision <= inEffect.Revision {
		return nil
	}
	changes := inEffect.ChangesTo(list)
	for _, addr := range changes.Removed {
		err = errors.Join(err, a.filter.Expel(addr))
	}
	for _, addr := range changes.Added {
		err = errors.Join(err, a.filter.Admit(addr))
	}
	if err != nil {
		return fmt.Errorf("update the hosts that may send packets here: %w", err)
	}
	a.newest[list.Incarnation] = list
	return nil
}

// expelStrangers shuts out the hosts that were removed while no agent ran here. The table must be whole,
// because a host that a restored store has only forgotten is known by the routes that lead to it.
func (a *admittedHosts) expelStrangers(table *location.Table) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.filter == nil || a.swept || len(a.newest) == 0 {
		return nil
	}
	admitted, err := a.filter.Admitted()
	strangers := slices.DeleteFunc(admitted, func(addr netip.Addr) bool {
		for _, list := range a.newest {
			if list.Contains(addr) {
				return true
			}
		}
		return false
	})
	if len(strangers) > 0 {
		routed := map[netip.Addr]bool{}
		for r := range table.All() {
			routed[r.Host] = true
		}
		for _, addr := range strangers {
			if !routed[addr] {
				err = errors.Join(err, a.filter.Expel(addr))
			}
		}
	}
	if a.swept = err == nil; err != nil {
		return fmt.Errorf("shut out the hosts that have been removed: %w", err)
	}
	return nil
}

// hearHosts follows the reflector's list of hosts.
func (l *link) hearHosts(body []byte) error {
	changes, last, err := evpn.DecodeHosts(body)
	if err != nil {
		return err
	}
	if l.hostList = l.hostList.Apply(changes); !last {
		return nil
	}
	if err := l.admitted.take(l.reflector, l.hostList); err != nil || !l.current.Load() {
		return err
	}
	return l.noteWhole(l.hostList.Incarnation) // a reflector that has just started may send its routes first
}
