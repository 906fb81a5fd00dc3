package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// ErrNoHost is in the error of a call that named an unknown host.
var ErrNoHost = errors.New("no host of that name has registered")

// Host reads a host's record.
func (c *Client) Host(ctx context.Context, name string) (fleet.Host, error) {
	found, err := c.read(ctx, hedgeOrdinary, ledgerv1.HostPrefix+name)
	if err == nil && len(found.Records[0].Value) == 0 {
		err = ErrNoHost
	}
	if err != nil {
		return fleet.Host{}, fmt.Errorf("look up %s: %w", name, err)
	}
	return decode[fleet.Host](name, found.Records[0].Value)
}

// Hosts reads every host's record.
func (c *Client) Hosts(ctx context.Context) ([]fleet.Host, error) {
	all, err := c.list(ctx, ledgerv1.HostPrefix)
	if err != nil {
		return nil, fmt.Errorf("list the hosts: %w", err)
	}
	return decodeAll[fleet.Host](all.Records), nil
}

// RegisterHost records hosts as they describe themselves, and keeps what the
// operator has set on them. A host that names no rack has not left the one it was in.
func (c *Client) RegisterHost(ctx context.Context, hosts ...fleet.Host) error {
	for hosts := range slices.Chunk(hosts, batch) {
		keys := make([]string, len(hosts))
		for i, host := range hosts {
			keys[i] = ledgerv1.HostPrefix + host.Name
		}
		err := c.update(ctx, keys, func(i int, value []byte) ([]byte, error) {
			old, err := decode[fleet.Host](keys[i], value)
			host := hosts[i]
			host.Rack = cmp.Or(host.Rack, old.Rack)
			host.Holds = old.Holds
			host.Cordoned = old.Cordoned
			host.Down = old.Down
			return encode(host), err
		})
		if err != nil {
			return fmt.Errorf("register %s: %w", hosts[0].Name, err)
		}
	}
	return nil
}

// UpdateHosts applies edit to the named hosts, perhaps more than once. Up to
// 500 change all or none.
func (c *Client) UpdateHosts(ctx context.Context, names []string, edit func(*fleet.Host)) error {
	for names := range slices.Chunk(names, batch) {
		err := c.update(ctx, hostKeys(names), func(i int, value []byte) ([]byte, error) { return editHost(names[i], value, edit) })
		if err != nil {
			return fmt.Errorf("update hosts: %w", err)
		}
	}
	return nil
}

func hostKeys(names []string) (keys []string) {
	for _, name := range names {
		keys = append(keys, ledgerv1.HostPrefix+name)
	}
	return keys
}

func editHost(name string, value []byte, edit func(*fleet.Host)) ([]byte, error) {
	if len(value) == 0 {
		return nil, fmt.Errorf("%s: %w", name, ErrNoHost)
	}
	host, err := decode[fleet.Host](ledgerv1.HostPrefix+name, value)
	edit(&host)
	return encode(host), err
}

// RemoveHost forgets a host.
func (c *Client) RemoveHost(ctx context.Context, name string) error {
	err := c.updateTogether(ctx, []string{ledgerv1.HostPrefix + name, cordonsKey}, func(values [][]byte) error {
		values[0], values[1] = nil, editCordons(values[1], func(cordons *fleet.RackCordons) { cordons.ForgetHost(name) })
		return nil
	})
	if err != nil {
		return fmt.Errorf("remove %s: %w", name, err)
	}
	return nil
}
