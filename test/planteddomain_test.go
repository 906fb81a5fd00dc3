package test

import (
	"strings"
	"testing"
)

// The pause of an emulated guest repairs this bug, and that of a large one under KVM would not.
// A starved guest may write nothing just before one pause, so there are several.
func TestALostLastPassOfADomainIsCaught(t *testing.T) {
	l := newLab(t, `
name: lost-last-pass
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB}
vms: [{group: db, at: [r0], memory: 256MiB, hypervisor: libvirt, fill: {zero: 0.5}, dirty: {rate: 5MB/s, pattern: zipf, working_set: 0.1}, policy: {max_silence: 2s}}]
steps: [{bounce: db-0, via: [r1h0, r0h0], moves: 4}]
`)
	const send = "if err := r.pages.Sync(r.copying, written, paced)"
	l.bin = binary(t, "-overlay", plant{"agent/source/relayer.go", send, "if !paced { written = nil }; " + send}.overlay(t))
	if _, ended := l.judged(); ended.code != 1 || !strings.Contains(ended.stdout, "the last pass left out") {
		t.Errorf("want identical memory broken; got %v", ended)
	}
}
