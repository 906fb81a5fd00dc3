package forwarder

import (
	"errors"
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Allow lets the port's VM hold those virtual addresses, and no others. What it was
// allowed before and still is, it is allowed throughout.
func (p *Port) Allow(virtual fleet.Addrs) error {
	p.f.allowing.Lock()
	defer p.f.allowing.Unlock()
	table := p.f.kernel.VirtualIps
	revoked := map[kernelVirtualIp]bool{}
	err := each(table, func(key kernelVirtualIp, _ uint8) {
		if key.Ifindex == p.ifindex {
			revoked[key] = true
		}
	})
	for _, addr := range virtual.All() {
		key := kernelVirtualIp{Ifindex: p.ifindex, Ip: kernelIp6{Bytes: addr.As16()}}
		if !revoked[key] {
			err = errors.Join(err, table.Put(key, uint8(1)))
		}
		delete(revoked, key)
	}
	for key := range revoked {
		err = errors.Join(err, remove(table, key))
	}
	if err != nil {
		return fmt.Errorf("set the virtual IPs of %s: %w", p.nic.MAC, err)
	}
	return nil
}
