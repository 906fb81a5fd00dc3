package cli

import (
	"testing"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 804. The host has 1GiB, and the domain grows from 64MiB.
func TestAHostKeepsTheRoomIntoWhichARebootingDomainGrows(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.definitions.Store("db", &agentv1.Domain{Name: "db", Uuid: firstUUID, Memory: int64(768 * fleet.MiB), Cpus: 1})
	r.unmanaged.Store("r0h0", []*agentv1.UnmanagedDomain{{Name: "db", Uuid: firstUUID}})
	r.expect(0, "vm adopt db --at r0h0")
	var tooLarge, fitting result
	r.onShutDown.Store("db", func() {
		r.unmanaged.Delete("r0h0")
		tooLarge, fitting = r.run("vm create large --at r0h0 --memory 512MiB"), r.run("vm create small --at r0h0 --memory 256MiB")
	})
	r.expect(0, "vm reboot db --force")
	if tooLarge.code != exitRefused || fitting.code != 0 {
		t.Fatalf("during the reboot, a VM that is too large got %v, and one that fits got %v", tooLarge, fitting)
	}
	r.expect(0, "vm stop db --force")
	r.expect(0, "vm create large --at r0h0 --memory 768MiB")
}

// Bug 880.
func TestARestoreLeavesAHostItsPresentMemoryAndLink(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r1h0")
	backup := must.Get(r.ledger.Document(t.Context(), "census"))
	r.expect(0, "vm create db --at r1h0") // which begins a new edition, as any change of a host does
	r.restoreRack(func() {
		must.Do(t, r.ledger.PutDocument(t.Context(), "census", backup))
		must.Do(t, r.ledger.UpdateHosts(t.Context(), []string{"r0h0"}, func(h *fleet.Host) { h.Memory, h.Link = h.Memory/2, h.Link/10 }))
	})
	if h := must.Get(r.ledger.Host(t.Context(), "r0h0")); h.Memory != fleet.GiB || h.Link != 10*fleet.Gbit {
		t.Errorf("r0h0 has %v, and a link of %v", h.Memory, h.Link)
	}
}
