package cli

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/reflector"
	"github.com/tallowmere/ferry/internal/system/must"
)

const createServer = "vm create server --at frr --interface server --mac 02:77:00:00:00:09"

// restoreWithRoutes restores the store to what it has now. The endpoints have kept these routes.
func (r *rig) restoreWithRoutes(kept ...reflector.Difference) {
	r.stopController()
	must.Do(r, r.ledger.PutDocument(r.Context(), ledgerv1.RestoreMark, []byte("today")))
	r.store.Restart()
	r.tablesAreOlder.Store(true)
	r.mu.Lock()
	r.wrongRoutes = kept
	r.mu.Unlock()
	r.startController()
	r.await("a controller leads", func() bool { return r.run("host list").code == 0 })
}

func TestADeletedServersTombstoneIsNotOutbidAfterARestore(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "host add frr --addr 10.0.9.9")
	r.expect(0, createServer)
	before := r.record("server")
	route := location.At(before.NIC, must.Get(r.ledger.Host(t.Context(), "frr")).Addr, before.Sequence)
	tombstone := location.Route{Key: route.Key, Sequence: before.Sequence + 1}
	r.restoreWithRoutes(reflector.Difference{VM: "server", Want: &route, Has: &tombstone, Hosts: []string{"r0h0", "r0h1", "r1h0"}})

	r.expect(1, "audit", "ferry vm delete server")
	if after := r.record("server"); after.Sequence != before.Sequence {
		t.Errorf("the deleted server is advertised again, at sequence %d", after.Sequence)
	}
}

// After the backup, the server was deleted and registered again behind another speaker.
func TestAMovedServersRouteIsNotOutbidAfterARestore(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "host add frr --addr 10.0.9.9")
	r.expect(0, createServer)
	before := r.record("server")
	speaker := must.Get(r.ledger.Host(t.Context(), "frr")).Addr
	former, present := location.At(before.NIC, speaker, before.Sequence), location.At(before.NIC, speaker.Next(), before.Sequence+2)
	r.restoreWithRoutes(reflector.Difference{VM: "server", Want: &former, Has: &present, Hosts: []string{"r0h0", "r0h1", "r1h0"}})

	r.expect(1, "audit", "server was at 10.0.9.10", "ferry vm delete server")
	if after := r.record("server"); after.Sequence != before.Sequence {
		t.Errorf("the server is advertised at its former place, at sequence %d", after.Sequence)
	}
}

func TestAForgottenServerKeepsItsAddress(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "host add frr --addr 10.0.9.9")
	r.expect(0, "vm create first --at r0h0")
	first := r.record("first")
	server := fleet.NIC{VNI: first.VNI, MAC: fleet.MAC{2, 0x77, 5: 9}, IP: first.IP.Next()} // the next to be assigned
	route := location.At(server, must.Get(r.ledger.Host(t.Context(), "frr")).Addr, 1)
	r.restoreWithRoutes(reflector.Difference{Has: &route, Hosts: []string{"r0h0", "r0h1", "r1h0"}})

	r.await("a VM is created", func() bool { return r.run("vm create new --at r0h0").code == 0 })
	if ip := r.record("new").IP; ip == server.IP {
		t.Fatalf("the new VM has the server's address, %s", ip)
	}
	r.expect(2, "vm create other --ip "+server.IP.String(), "a server behind frr")
	r.expect(2, "vm virtual-ip new --allow "+server.IP.String(), "a server behind frr")

	ended := make(chan result, 1)
	go func() { ended <- r.run(createServer + " --ip " + server.IP.String()) }()
	r.await("the server is registered again", func() bool { return r.record("server").IP == server.IP })
	r.mu.Lock()
	r.wrongRoutes = nil
	r.mu.Unlock()
	if got := <-ended; got.code != 0 {
		t.Errorf("%+v", got)
	}
}

// After the backup, the VM was deleted, and a server was registered with its address.
func TestADeletedVMDoesNotBootWithAForgottenServersAddress(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "host add frr --addr 10.0.9.9")
	r.expect(0, "vm create deleted --at r0h0")
	r.expect(0, "vm create kept --at r0h0")
	r.expect(0, "vm stop deleted kept")
	deleted := r.record("deleted")
	server := fleet.NIC{VNI: deleted.VNI, MAC: fleet.MAC{2, 0x77, 5: 9}, IP: deleted.IP}
	route := location.At(server, must.Get(r.ledger.Host(t.Context(), "frr")).Addr, 1)
	r.restoreWithRoutes(reflector.Difference{Has: &route, Hosts: []string{"r0h0", "r0h1", "r1h0"}})
	r.awaitVouching()

	for _, verb := range []string{"start", "reboot", "create"} {
		r.expect(3, "vm "+verb+" deleted", "a server behind frr", "ferry vm delete deleted")
	}
	r.expect(0, "vm start kept")
	r.wantBoots("deleted@r0h0 kept@r0h0 proof@r1h0 kept@r0h0")
}

// As above, but the backup has the VM running, so it passes for lost.
func TestADeletedVMIsNotRecoveredWithAForgottenServersAddress(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "host add frr --addr 10.0.9.9")
	r.expect(0, "vm create deleted --at r0h0")
	r.expect(0, "vm create kept --at r0h0")
	r.stopController()
	r.hold("r0h0", "deleted", nil)
	r.hold("r0h0", "kept", nil)
	r.restoreWithServerAt(r.record("deleted").NIC)

	r.expect(3, "recover deleted --boot --fenced", "a server behind frr", "ferry vm delete deleted")
	r.expect(0, "recover kept --boot --fenced")
	r.wantBoots("deleted@r0h0 kept@r0h0 proof@r1h0 kept@r0h0")
}

func TestADomainIsNotAdoptedWithAForgottenServersAddress(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "host add frr --addr 10.0.9.9")
	r.expect(0, "vm create first --at r0h0")
	first := r.record("first")
	server := first.NIC
	server.IP = first.IP.Next()
	r.restoreWithServerAt(server)
	r.interfaces.Store("db", &agentv1.DomainInterface{Mac: []byte{0x52, 0x54, 0, 0, 0, 1}, Bridge: "br0"})
	r.unmanaged.Store("r0h0", []*agentv1.UnmanagedDomain{{Name: "db", Uuid: firstUUID}})

	adopt := "vm adopt db --at r0h0 --join br0=" + first.Tenant + " --ip 52:54:00:00:00:01="
	r.expect(1, adopt+server.IP.String(), "a server behind frr")
	r.expect(0, adopt+r.record("proof").IP.Next().String())
}

// restoreWithServerAt has the store forget a server behind frr that has the interface's network and address.
func (r *rig) restoreWithServerAt(nic fleet.NIC) {
	server := fleet.NIC{VNI: nic.VNI, MAC: fleet.MAC{2, 0x77, 5: 9}, IP: nic.IP}
	route := location.At(server, must.Get(r.ledger.Host(r.Context(), "frr")).Addr, 1)
	r.restoreWithRoutes(reflector.Difference{Has: &route, Hosts: []string{"r0h0", "r0h1", "r1h0"}})
	r.awaitVouching()
}

// restoreBesideAServer brings back a stopped VM, as edited, and forgets a server whose address is 100.64.0.200.
func (r *rig) restoreBesideAServer(edit func(vm *fleet.VM, server netip.Addr)) {
	r.expect(0, "host add frr --addr 10.0.9.9")
	r.expect(0, "vm create deleted --at r0h0")
	r.expect(0, "vm stop deleted")
	server := fleet.NIC{VNI: r.record("deleted").VNI, MAC: fleet.MAC{2, 0x77, 5: 9}, IP: netip.MustParseAddr("100.64.0.200")}
	r.editRecord("deleted", func(vm *fleet.VM) { edit(vm, server.IP) })
	route := location.At(server, must.Get(r.ledger.Host(r.Context(), "frr")).Addr, 1)
	r.restoreWithRoutes(reflector.Difference{Has: &route, Hosts: []string{"r0h0", "r0h1", "r1h0"}})
	r.awaitVouching()
}

func TestADeletedVMDoesNotBootWithAForgottenServersAddressAsAVirtualIP(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.restoreBesideAServer(func(vm *fleet.VM, server netip.Addr) { vm.Virtual = fleet.AddrsOf(server) })
	r.expect(3, "vm start deleted", "a server behind frr", "100.64.0.200")
}

func TestADrainDoesNotRenewADeletedVMWithAForgottenServersAddress(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.restoreBesideAServer(func(vm *fleet.VM, server netip.Addr) { vm.IP = server })
	before := r.record("deleted")
	r.expect(0, "drain r0h0")
	if r.record("deleted") != before {
		t.Error("the drain has renewed the record, and so its route")
	}
}

// The server took over the VM's MAC too, so its route could pass for the VM's own.
func TestADeletedVMDoesNotBootWithAForgottenServersMAC(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "host add frr --addr 10.0.9.9")
	r.expect(0, "vm create deleted --at r0h0")
	r.expect(0, "vm stop deleted")
	vm := r.record("deleted")
	former := location.At(vm.NIC, rigHost("r0h0", 1).Addr, vm.Sequence)
	present := location.At(vm.NIC, must.Get(r.ledger.Host(t.Context(), "frr")).Addr, vm.Sequence+2)
	r.restoreWithRoutes(reflector.Difference{VM: "deleted", Want: &former, Has: &present, Hosts: []string{"r0h0", "r0h1", "r1h0"}})
	r.awaitVouching()

	ended := make(chan result, 1)
	go func() { ended <- r.run("vm start deleted") }()
	r.await("the start is refused, or the VM boots", func() bool { return len(ended) > 0 || !r.record("deleted").Stopped })
	r.mu.Lock()
	r.wrongRoutes = nil
	r.mu.Unlock()
	if got := <-ended; !r.record("deleted").Stopped {
		t.Errorf("the deleted VM has booted with the server's MAC: %+v", got)
	}
}

// No host claims the restored record, so no reflector's audit says a word of its route.
func TestAnUnclaimedVMDoesNotBootWithAForgottenServersMAC(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "host add frr --addr 10.0.9.9")
	for _, name := range []string{"deleted", "kept"} {
		r.expect(0, "vm create "+name+" --at r0h0")
		r.expect(0, "vm stop "+name)
	}
	vm := r.record("deleted")
	r.restoreWithRoutes()
	r.awaitVouching()
	r.mu.Lock()
	r.routesInDetail = []*agentv1.Route{{Addr: "10.0.9.9", Vni: vm.VNI, Mac: vm.MAC[:]}}
	r.mu.Unlock()
	r.expect(3, "vm start deleted", "a server behind frr", vm.MAC.String())
	r.expect(0, "vm start kept")
	r.wantBoots("deleted@r0h0 kept@r0h0 proof@r1h0 kept@r0h0")
}

// The server was deleted after the backup, so every host has its tombstone.
func TestADeletedServerIsNotListedAsRunningAfterARestore(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "host add frr --addr 10.0.9.9")
	r.expect(0, createServer)
	before := r.record("server")
	route := location.At(before.NIC, must.Get(r.ledger.Host(t.Context(), "frr")).Addr, before.Sequence)
	tombstone := location.Route{Key: route.Key, Sequence: before.Sequence + 1}
	r.restoreWithRoutes(reflector.Difference{VM: "server", Want: &route, Has: &tombstone, Hosts: []string{"r0h0", "r0h1", "r1h0"}})

	r.expect(1, "audit", "server was deleted")
	if list := r.expect(0, "vm list server"); strings.Contains(list, "running") {
		t.Errorf("the deleted server is listed as running:\n%s", list)
	}
	r.expect(3, createServer, "server is quarantined")
	r.afterLeaderRestarts()
	r.expect(0, "vm list server", "quarantined")
	r.expect(0, "vm delete server")
}

func TestAServerThatTheRoutesBearOutIsRunningAfterARestore(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "host add frr --addr 10.0.9.9")
	r.expect(0, createServer)
	r.restoreWithRoutes()
	r.await("the server is listed as running", func() bool { return strings.Contains(r.run("vm list server").stdout, "running") })
}

func TestAQuarantineEndsWithItsCause(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.restoreBesideAServer(func(vm *fleet.VM, server netip.Addr) { vm.IP = server })
	r.await("the VM is quarantined unasked", func() bool { return strings.Contains(r.run("vm list deleted").stdout, "quarantined") })
	r.expect(1, "audit", "deleted is quarantined", "100.64.0.200")
	r.mu.Lock()
	r.wrongRoutes = nil
	r.mu.Unlock()
	r.expect(0, "vm start deleted")
}

func TestAStopDoesNotRenewADeletedVMWithAForgottenServersAddress(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "host add frr --addr 10.0.9.9")
	r.expect(0, "vm create deleted --at r0h0")
	r.hold("r0h0", "deleted", nil)
	before := r.record("deleted")
	r.restoreWithServerAt(before.NIC)
	if r.expect(3, "vm stop deleted", "a server behind frr"); r.record("deleted") != before {
		t.Error("the stop has renewed the record, and so its route")
	}
}

// Only the routes remember the first restore.
func TestEachRestoreOfOneBackupBootsAVMAtANewSequence(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h1")
	r.expect(0, "vm stop db")
	rollBack := r.snapshot("db")
	var last uint32
	for _, command := range []string{"drain r0h1 --exclude r0h0", "vm start db --at r0h0"} {
		r.stopController()
		rollBack()
		r.hostLists.Clear()
		r.restoreWithRoutes()
		r.await(command+" succeeds", func() bool { return r.run(command).code == 0 && r.record("db").Host != "r0h1" })
		db := r.record("db")
		if db.Sequence <= last {
			t.Fatalf("%s has the sequence %d, and another host has had %d", db.Host, db.Sequence, last)
		}
		last = db.Sequence
		r.sequences.Store(db.MAC, last)
	}
}

// The template was deleted after the backup, and its disk has become the other VM's base image.
func TestARestoredVMDoesNotBootFromWhatHasBecomeABaseImage(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create template --at r0h0 --disk /gold.raw")
	r.expect(0, "vm create db --at r0h1 --disk /db.qcow2")
	r.expect(0, "vm stop template db")
	gold := &agentv1.DiskLayer{Path: "/gold.raw", Fingerprint: "file-on-r0h0"}
	r.onInspect.Store("template", func() *agentv1.DiskLayer { return gold })
	r.onInspect.Store("db", func() *agentv1.DiskLayer { return &agentv1.DiskLayer{Path: "/db.qcow2", Fingerprint: "file-on-r0h1"} })
	r.backingFiles.Store("db", gold)
	r.restoreWithRoutes()

	r.awaitVouching()
	r.expect(3, "vm start template", "is a backing file of the VM db")
	r.wantNoCopies("r0h0")
}

func (r *rig) awaitVouching() {
	r.await("every host has reported", func() bool { return r.run("vm create proof --at r1h0").code == 0 })
}

// The host has rebooted, and a job or a script keeps asking it what it holds.
func TestAnExternalVMIsReconnectedOnAHostThatIsAskedAllTheTime(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create gateway --at r0h0 --interface eth1 --mac 02:77:00:00:00:09")
	r.hold("r0h0", "gateway", nil)
	r.await("the gateway is connected again", func() bool {
		r.run("host check r0h0 --wait 0s")
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.copies["r0h0"]["gateway"] != nil
	})
}
