package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/reflector"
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

// Each call to such a host takes a second.
func TestAHostThatWithholdsItsListIsNotAskedForItAtEachCreate(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create first --at r1h0")
	began := time.Now()
	r.await("r0h0 is asked for its list", func() bool {
		r.hostLists.Store("r0h0", &agentv1.HostList{Edition: &agentv1.Edition{Founded: 1, Number: 99}})
		return r.listsWithheld.Load() > 0
	})
	for i := range 10 {
		r.expect(0, fmt.Sprintf("vm create web%d --memory 16MiB --at r1h0", i))
	}
	if asked, took := r.listsWithheld.Load(), time.Since(began); int(asked) > 5+int(took/time.Second) {
		t.Errorf("r0h0 was asked %d times in %v", asked, took)
	}
}

// The store and the controller run on machines that are put back to one snapshot.
func TestNoSecondCopyBootsAfterTheStoreAndTheControllersHaveGoneBackTogether(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r1h0")
	r.stopController()
	disk, census := must.Get(os.ReadFile(r.disk)), must.Get(r.ledger.Document(t.Context(), "census"))
	r.afterLeaderRestarts()
	r.expect(0, "vm create db --at r0h0")
	r.afterPowerCut(func() {
		_, _, err := r.ledger.Delete(t.Context(), must.Get(r.ledger.VM(t.Context(), "db")))
		must.Do(t, err)
		must.Do(t, r.ledger.PutDocument(t.Context(), "census", census))
		must.Do(t, os.WriteFile(r.disk, disk, 0o600))
		r.store.Restart()
	})
	r.expect(3, "vm create db", "r0h0 has not reported")
}

// moveToR0h0 returns once the controller's disk shows a move. A leader counts only the moves of
// its own term, which can end on a busy machine, so the VM moves again after each election.
func (r *rig) moveToR0h0(name string) {
	var movedIn []byte // the census, which each election changes
	movesIn := func(text []byte) int64 {
		var kept recovery.Checkpoint
		must.Do(r, json.Unmarshal(text, &kept))
		return kept.Moves
	}
	before := movesIn(must.Get(r.ledger.Document(r.Context(), "census")))
	r.await("the controller's disk shows the move", func() bool {
		if census := must.Get(r.ledger.Document(r.Context(), "census")); !bytes.Equal(census, movedIn) {
			movedIn = census
			r.editRecord(name, func(vm *fleet.VM) {
				vm.Host, vm.Move = "r0h0", fleet.Move{ID: vm.Move.ID + "m", From: "r0h1", To: "r0h0", State: fleet.Settled}
			})
		}
		return eventually(3*time.Second, func() bool { return movesIn(must.Get(os.ReadFile(r.disk))) > before })
	})
}

// All of the store's disks go back to before a move, so its source can claim the VM.
func TestAStoreThatHasForgottenOnlyAMoveIsFoundOut(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h1")
	before, census := r.record("web"), must.Get(r.ledger.Document(t.Context(), "census"))
	r.moveToR0h0("web")
	r.afterPowerCut(func() {
		must.Do(t, r.ledger.PutDocument(t.Context(), "census", census))
		r.store.Restart()
		before.Incarnation, before.Reclaimed = must.Get(r.ledger.Incarnation(t.Context())), true
		r.editRecord("web", func(vm *fleet.VM) { *vm = before })
	})
	r.expect(3, "move web --to r1h0 --dry-run --deadline 3s", "may be running on r0h0")
}

// A leader has died just after it wrote the record of db, which the next one boots.
func TestTheHostsHearOfAVMWhoseCreationWasInterrupted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h0")
	r.stopController()
	disk, census := must.Get(os.ReadFile(r.disk)), must.Get(r.ledger.Document(t.Context(), "census"))
	db := r.record("web")
	db.Name, db.IP = "db", db.IP.Next()
	db.MAC[5]++
	must.Do(t, r.ledger.Create(t.Context(), db))
	r.afterLeaderRestarts()
	r.await("db runs", func() bool {
		return r.run("vm start db --at r0h0").code == 0 && listAgent{rig: r, host: "r0h0"}.holds("db")
	})
	r.afterPowerCut(func() {
		_, _, err := r.ledger.Delete(t.Context(), must.Get(r.ledger.VM(t.Context(), "db")))
		must.Do(t, err)
		must.Do(t, r.ledger.PutDocument(t.Context(), "census", census))
		must.Do(t, os.WriteFile(r.disk, disk, 0o600))
		r.store.Restart()
	})
	r.expect(3, "vm create db", "r0h0 has not reported")
}

// Every host that has heard of db is silent, and no host has a route to it.
func TestNoSecondCopyBootsIfOnlySilentHostsKnowThatTheStoreHasGoneBack(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	hosts := []string{"r0h0", "r0h1", "r1h0"}
	for i := range 15 {
		hosts = append(hosts, fmt.Sprint("r2h", i))
		r.register(rigHost(hosts[len(hosts)-1], byte(10+i)))
	}
	edition := func(host string) fleet.Edition { return listAgent{rig: r, host: host}.hostList().GetEdition().Fleet() }
	r.expect(0, "vm create web --at r1h0")
	r.await("every host has a list", func() bool {
		return !slices.ContainsFunc(hosts, func(host string) bool { return edition(host).Number == 0 })
	})
	r.stopController()
	disk, census := must.Get(os.ReadFile(r.disk)), must.Get(r.ledger.Document(t.Context(), "census"))
	var then struct{ Edition fleet.Edition }
	must.Do(t, json.Unmarshal(census, &then))
	r.afterLeaderRestarts()
	r.expect(0, "vm create db --at r0h0")
	r.afterPowerCut(func() {
		_, _, err := r.ledger.Delete(t.Context(), must.Get(r.ledger.VM(t.Context(), "db")))
		must.Do(t, err)
		must.Do(t, r.ledger.PutDocument(t.Context(), "census", census))
		must.Do(t, os.WriteFile(r.disk, disk, 0o600))
		r.store.Restart()
		for _, host := range hosts {
			r.setDead(host, edition(host).Supersedes(then.Edition))
		}
	})
	r.expect(3, "vm create db", "--fenced")
	r.wantBoots("web@r1h0 db@r0h0")
}

// The route of a stopped VM whose record is older than the store's restart stays where it was.
func TestAHostsOldAddressIsNotTakenForAForgottenHost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create off --at r1h0")
	r.expect(0, "vm stop off")
	r.store.Restart()
	r.afterLeaderRestarts()
	r.awaitVouching()
	r.expect(0, "vm delete proof")
	r.expect(0, "host readdress r1h0 --addr 10.0.0.50")
	r.mu.Lock()
	r.nextHops = []string{rigHost("r1h0", 3).Addr.String()}
	r.mu.Unlock()

	r.expect(0, "cordon r0h1")
	r.expect(0, "host check r0h1")
	r.expect(0, "vm start off")
}

// The backup is from after the change, but a host that the store has forgotten might have taken the address since.
func TestAHostsOldAddressIsNotTakenForAForgottenHostAfterARestore(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create off --at r1h0")
	r.expect(0, "vm stop off")
	r.store.Restart()
	r.afterLeaderRestarts()
	r.awaitVouching()
	r.expect(0, "vm delete proof")
	r.expect(0, "host readdress r1h0 --addr 10.0.0.50")
	r.mu.Lock()
	r.nextHops = []string{rigHost("r1h0", 3).Addr.String()}
	r.mu.Unlock()
	r.restoreWithRoutes()

	var got result
	r.await("the hosts have shown their routes", func() bool {
		got = r.run("vm start off")
		return got.code == 0 || strings.Contains(got.stdout+got.stderr, "10.0.0.3")
	})
	if got.code != 0 {
		t.Errorf("the start is refused: %+v", got)
	}
}

func TestAForgottenHostIsFoundAtAnotherHostsOldAddress(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create off --at r1h0")
	r.expect(0, "vm stop off")
	r.expect(0, "host readdress r1h0 --addr 10.0.0.50")
	off := r.record("off")
	routeToOldAddress := func(mac fleet.MAC, sequence uint32) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.nextHops, r.routesInDetail = []string{"10.0.0.3"}, []*agentv1.Route{{Addr: "10.0.0.3", Vni: off.VNI, Mac: mac[:]}}
		r.sequences.Store(mac, sequence)
	}
	routeToOldAddress(fleet.MAC{2, 0x77, 5: 9}, 1) // of a VM that was created there
	r.restoreWithRoutes()
	r.expect(3, "vm create web", "10.0.0.3")
	routeToOldAddress(off.MAC, off.Sequence+2) // the VM was started there
	r.expect(3, "vm start off", "10.0.0.3")
	routeToOldAddress(off.MAC, off.Sequence)
	r.expect(0, "vm create web")
	r.expect(0, "vm start off")
}

// A restore has put the host's old address back for a while, and the route that was made then has the record's sequence.
func TestARouteToAHostsOldAddressIsRepairedUnasked(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h0")
	r.restoreWithRoutes()
	r.claim("web")
	r.editRecord("web", func(vm *fleet.VM) { vm.Reclaimed = true })
	claimed, old := r.record("web"), netip.MustParseAddr("9.0.0.1")
	want, has := location.At(claimed.NIC, rigHost("r0h0", 1).Addr, claimed.Sequence), location.At(claimed.NIC, old, claimed.Sequence)
	r.mu.Lock()
	r.nextHops = []string{old.String()}
	r.wrongRoutes = []reflector.Difference{{VM: "web", Want: &want, Has: &has, Hosts: []string{"r0h1", "r1h0"}}}
	r.mu.Unlock()
	r.afterLeaderRestarts() // which compares the routes again
	r.await("the route is outbid", func() bool { return r.record("web").Sequence > claimed.Sequence })
}

func TestADrainNamesAStoppedVMThatItHasToLeave(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create off --at r1h0")
	r.expect(0, "vm stop off")
	r.afterPowerCut(r.restoreInPlace)
	r.expect(0, "host down r0h0")
	r.expect(0, "drain r1h0 --deadline 1m", "off", "has not reported")
}
