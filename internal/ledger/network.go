package ledger

import (
	"context"
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// NetworkPrefix begins the key of each network. Only controllers read networks, so each is a
// document. A host finds a VM's in the VM's record.
const NetworkPrefix = ledgerv1.DocumentPrefix + "network/"

// Networks reads every tenant's network.
func (c *Client) Networks(ctx context.Context) ([]fleet.TenantNetwork, error) {
	all, err := c.list(ctx, NetworkPrefix)
	if err != nil {
		return nil, fmt.Errorf("list the networks: %w", err)
	}
	return decodeAll[fleet.TenantNetwork](all.Records), nil
}

// PutNetwork writes a tenant's network, whatever was there.
func (c *Client) PutNetwork(ctx context.Context, network fleet.TenantNetwork) error {
	return c.set(ctx, NetworkPrefix+network.Tenant, encode(network))
}

// DeleteNetwork forgets a tenant's network.
func (c *Client) DeleteNetwork(ctx context.Context, tenant string) error {
	return c.set(ctx, NetworkPrefix+tenant, nil)
}
