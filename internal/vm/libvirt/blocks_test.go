package libvirt

import (
	"strings"
	"testing"
)

func TestEachBackendIsFoundInTheGuestsOwnViewOfMemory(t *testing.T) {
	tree := strings.ReplaceAll(`address-space: cpu-memory-0
address-space: memory
  0000000000000000-ffffffffffffffff (prio 0, i/o): system
    0000000000000000-000000007fffffff (prio 0, i/o): alias ram-below-4g @pc.ram 0000000000000000-000000007fffffff
    00000000000c0000-00000000000c3fff (prio 1, i/o): alias pam-ram @pc.ram 00000000000c0000-00000000000c3fff
    0000000100000000-00000001ffffffff (prio 0, i/o): alias ram-above-4g @pc.ram 0000000080000000-000000017fffffff
    0000000200000000-000000023fffffff (prio 0, i/o): device-memory
      0000000200000000-000000023fffffff (prio 0, ram): memdimm0
      0000000240000000-000000027fffffff (prio 0, ram): elsewhere [disabled]

memory-region: pc.ram
  0000000000000000-000000017fffffff (prio 0, i/o): pc.ram
    0000000000000000-00000000bfffffff (prio 0, ram): ram-node1
    00000000c0000000-000000017fffffff (prio 0, ram): /objects/ram-node10
`, "\n", "\r\n")
	type found struct {
		name            string
		address, offset uint64
	}
	for backend, want := range map[string]found{
		"ram-node1":  {"ram-node1", 0x40000000, 0x40000000},
		"ram-node10": {"/objects/ram-node10", 0x1a0000000, 0x60000000},
		"memdimm0":   {"memdimm0", 0x220000000, 0x20000000},
		"elsewhere":  {},
	} {
		if name, address, offset := findInGuest(tree, backend); (found{name, address, offset}) != want {
			t.Errorf("%s is %q, with offset %#x at %#x", backend, name, offset, address)
		}
	}
}
