package cli

import (
	"net/netip"
	"os"
	"testing"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/system/must"
)

// copyOfDisk is the disk of a second controller that goes down now.
func (r *rig) copyOfDisk() []byte {
	r.afterLeaderRestarts() // a new leader saves its list before it serves
	return must.Get(os.ReadFile(r.disk))
}

func TestAnOldListOfHostsDoesNotDeclareAHostDownAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "host down r0h0")
	old := r.copyOfDisk()
	r.expect(0, "host up r0h0")
	r.expect(0, "vm create db --at r0h0")
	r.afterPowerCut(func() {
		r.store.Wipe()
		must.Do(t, os.WriteFile(r.disk, old, 0o600))
	})
	r.expect(0, "cordon r0h1")
	r.expect(3, "host check r0 --wait 0s", "r0h0 does not answer")
	r.expect(0, "cordon r0") // although the store has no record of r0h0
	r.expect(3, "host check r0 --wait 0s", "r0h0 does not answer")
}

func TestAnOldListOfHostsDoesNotTakeBackANewAddress(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	old := r.copyOfDisk()
	r.expect(0, "host readdress r1h0 --addr 10.0.0.50")
	r.stopController()
	r.store.Wipe()
	r.register(rigHost("r0h0", 1))
	r.register(rigHost("r0h1", 2))
	r.register(rigHost("r1h0", 50))
	r.startController()
	r.await("a VM can be created", func() bool { return r.run("vm create first --at r1h0").code == 0 })

	r.stopController()
	must.Do(t, os.WriteFile(r.disk, old, 0o600))
	r.afterLeaderRestarts()
	r.expect(0, "vm create second --at r1h0")
	if addr := must.Get(r.ledger.Host(t.Context(), "r1h0")).Addr; addr != netip.MustParseAddr("10.0.0.50") {
		t.Errorf("r1h0 has the address %s", addr)
	}
}

func TestAHostKeepsItsNewAddressIfOnlyAnOldListOfHostsIsLeft(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	old := r.copyOfDisk()
	r.expect(0, "host readdress r1h0 --addr 10.0.0.50")
	r.stopController()
	r.store.Wipe()
	must.Do(t, os.WriteFile(r.disk, old, 0o600))
	r.register(rigHost("r0h0", 1))
	r.register(rigHost("r0h1", 2))
	r.register(rigHost("r1h0", 50))
	r.startController()
	r.await("a VM can be created", func() bool { return r.run("vm create db --at r0h0").code == 0 })
	if must.Get(r.ledger.Host(t.Context(), "r1h0")).Addr == rigHost("r1h0", 3).Addr {
		t.Error("r1h0 has been given its former address")
	}
}

// The other hosts have rebooted, so that none has a route to r0h0.
func TestNoSecondCopyBootsAfterTheStoreAndTheControllersHaveLostTheirDisks(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.afterPowerCut(func() {
		r.store.Wipe()
		must.Do(t, os.Remove(r.disk))
	})
	r.run("vm create db --at r1h0")
	if (listAgent{rig: r, host: "r1h0"}).holds("db") {
		t.Error("db runs twice")
	}
	r.expect(0, "cordon r0")
	r.expect(3, "host check r0 --wait 0s", "r0h0")
	r.expect(0, "host down r0h0 --fenced")
	r.expect(0, "vm create db --at r1h0")
}

func TestNoOperatorIsNeededIfEveryHostReportsAfterTheLossOfAllDisks(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.afterPowerCut(func() {
		r.store.Wipe()
		must.Do(t, os.Remove(r.disk))
		r.setDead("r0h0", false)
		r.register(rigHost("r0h0", 1))
	})
	r.await("a VM can be created", func() bool { return r.run("vm create web").code == 0 })
}

// The first host to answer has lost its disk too, so the controller begins another series of lists.
func TestAHostThatReturnsLateNamesTheForgottenOnes(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.afterPowerCut(func() {
		r.store.Wipe()
		must.Do(t, os.Remove(r.disk))
		r.hostLists.Delete("r1h0")
		r.setDead("r0h1", true)
	})
	r.await("r1h0 has a list", func() bool { return listAgent{rig: r, host: "r1h0"}.hostList() != nil })
	r.afterPowerCut(r.store.Restart)
	r.setDead("r0h1", false)
	r.await("r0h0 is known", func() bool { return r.run("host list r0h0").code == 0 })
	r.expect(3, "host remove r0h0", "--fenced")
}

func TestAForgedListOfHostsIsDiscarded(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.stopController()
	r.hostLists.Store("r0h0", &agentv1.HostList{Edition: &agentv1.Edition{Founded: 1, Number: 99}, Body: []byte("forged")})
	r.afterLeaderRestarts()
	r.expect(0, "vm create db --at r0h0")
	r.await("r0h0 has the true list", func() bool { return len(listAgent{rig: r, host: "r0h0"}.hostList().GetSignature()) > 0 })
}
