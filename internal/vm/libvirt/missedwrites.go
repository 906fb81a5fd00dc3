package libvirt

import virt "github.com/digitalocean/go-libvirt"

// firstExactEmulator is the oldest QEMU that is known to log all of an emulated guest's writes. It resets the
// guest's TLB whenever it clears its dirty log, in cpu_physical_memory_sync_dirty_bitmap. QEMU 7.2 does not.
const firstExactEmulator = 10

// MayMissWrites reports whether a domain's dirty log can leave pages out. It asks the running QEMU,
// which may be older than the one that is installed.
func (c *Conn) MayMissWrites(domain virt.Domain, d *Definition) (bool, error) {
	if !d.IsEmulated() {
		return false, nil
	}
	var version struct{ QEMU struct{ Major int } }
	err := c.askQEMU(domain, `{"execute": "query-version"}`, &version)
	return version.QEMU.Major < firstExactEmulator, err
}
