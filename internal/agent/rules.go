package agent

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/tallowmere/ferry/internal/agent/localdisk"
	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/vm/libvirt/mayuse"
	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

// This file brings what the fleet lets domains use to the checks of their definitions and their local disks.

func fleetRulesIn(store *ledger.Client) func(context.Context) ([]string, error) {
	return func(ctx context.Context) ([]string, error) {
		ctx, cancel := context.WithTimeout(ctx, localvm.StoreTimeout)
		defer cancel()
		entries, err := store.Allowed(ctx)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", localvm.ErrStoreUnavailable, err)
		}
		return entries, nil
	}
}

func placesIn(rules vet.Rules) localdisk.Places {
	return localdisk.Places{Disks: rules.Places(mayuse.Disks), ReadOnly: rules.Places(mayuse.ReadOnly)}
}

// placesOf has none for one of Ferry's own guests.
func (l localFiles) placesOf(ctx context.Context, vm fleet.Spec) (localdisk.Places, error) {
	if vm.Hypervisor != fleet.Libvirt {
		return localdisk.Places{}, nil
	}
	domains, err := l.domains.ForDomain(ctx, vm)
	return placesIn(domains.Arrivals), err
}

// placesOfAllDomains lists the directories under which any domain's local disks may be.
func (l localFiles) placesOfAllDomains(ctx context.Context) (dirs []string, err error) {
	domains, err := l.domains.WithFleetRules(ctx)
	for _, entry := range domains.Arrivals.Allowed {
		if use, place := mayuse.Place(entry); use == mayuse.Disks {
			place, _, _ = strings.Cut(place, mayuse.OwnUUID)
			place, _, _ = strings.Cut(place, mayuse.OwnName)
			dirs = append(dirs, filepath.Clean(place))
		}
	}
	return dirs, err
}
