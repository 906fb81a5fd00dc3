package cli

import (
	"fmt"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

func rigHost(name string, n byte) fleet.Host {
	return fleet.Host{Name: name, Rack: name[:2], Addr: netip.AddrFrom4([4]byte{10, 0, 0, n}), Memory: fleet.GiB, Link: 10 * fleet.Gbit}
}

// afterPowerCut lets the store and the controller go down together. r0h0's agent stays away.
func (r *rig) afterPowerCut(meanwhile func()) {
	r.setDead("r0h0", true)
	r.stopController()
	meanwhile()
	r.register(rigHost("r0h1", 2))
	r.register(rigHost("r1h0", 3))
	r.startController()
	r.await("a controller leads", func() bool { return r.run("host list").code == 0 })
}

func (r *rig) await(what string, holds func() bool) {
	r.Helper()
	if !eventually(time.Minute, holds) {
		r.Fatalf("it never came true that %s", what)
	}
}

// No host has a route to r0h0, as if all had rebooted.
func TestTheListOfHostsOutlastsAWipeAndARestartOfTheControllers(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0 --disk /dev/lun")
	r.afterPowerCut(r.store.Wipe)

	r.expect(3, "vm create db --disk /dev/lun", "r0h0 has not reported")
	r.expect(0, "cordon r0h1")
	r.expect(3, "host check r0 --wait 0s", "r0h0")
	r.expect(3, "host remove r0h0", "--fenced")
	r.expect(0, "host down r0h0")
	r.expect(3, "vm create db --disk /dev/lun", "ferry host down r0h0 --fenced")
	r.expect(3, "network create acme --subnet 10.1.0.0/24", "--fenced")

	r.afterPowerCut(r.store.Restart) // which must not make the ledger pass for whole
	r.expect(3, "vm create web", "--fenced")
	r.wantBoots("db@r0h0")

	r.expect(3, "host down r1h0 --fenced", "its agent answers")
	r.expect(0, "host down r0h0 --fenced")
	r.afterLeaderRestarts()
	r.expect(0, "vm create db --disk /dev/lun")
	r.expect(0, "host remove r0h0")
	r.afterPowerCut(r.store.Wipe)
	r.expect(0, "vm create web")
}

func (r *rig) afterLeaderRestarts() {
	r.stopController()
	r.startController()
	r.await("a controller leads", func() bool { return r.run("host list").code == 0 })
}

func TestADeadHostStopsNoCreateUnlessTheStoreHasForgottenSomething(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.setDead("r0h0", true) // in a first installation, and before it has ever reported
	r.expect(0, "vm create first --at r1h0")
	r.afterPowerCut(r.store.Restart)
	r.expect(0, "vm create second --at r1h0")
	r.expect(0, "vm virtual-ip second --allow 100.64.0.200")
}

// All of the store's disks go back together, so the store cannot tell that from a restart.
func TestAStoreThatHasGoneBackUnnoticedIsFoundOut(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r1h0")
	earlier := must.Get(r.ledger.Document(t.Context(), "census"))
	r.expect(0, "vm create db --at r0h0")
	r.afterPowerCut(func() {
		_, _, err := r.ledger.Delete(t.Context(), must.Get(r.ledger.VM(t.Context(), "db")))
		must.Do(t, err)
		must.Do(t, r.ledger.PutDocument(t.Context(), "census", earlier))
		r.store.Restart()
	})
	r.expect(3, "vm create db", "r0h0 has not reported")
	r.expect(3, "vm virtual-ip web --allow 100.64.0.2", "r0h0 has not reported")
	r.setDead("r0h0", false)
	r.expect(0, "vm create other")
}

func TestRoutesShowAForgottenHostToAControllerThatHasLostItsDiskToo(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.afterPowerCut(func() {
		r.store.Wipe()
		must.Do(t, os.Remove(r.disk))
		r.hostLists.Clear()
		r.mu.Lock()
		defer r.mu.Unlock()
		r.nextHops = []string{"10.0.0.1"}
	})
	r.expect(3, "vm create db", "10.0.0.1")
	r.wantBoots("db@r0h0")
}

// twin returns what a second machine with r0h0's certificate says of itself.
func (r *rig) twin() (fleet.Host, *ledger.Client) {
	twin := rigHost("r0h0", 99)
	r.machines.Store(twin.Addr, "twin")
	return twin, r.store.Client(pki.Host, "r0h0")
}

func TestASecondMachineWithAHostsCertificateCannotTakeItsPlace(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	twin, store := r.twin()
	r.expect(0, "cordon r0h0")
	if err := store.RegisterHost(t.Context(), twin); !ledger.Denied(err) {
		t.Errorf("the second machine has registered: %v", err)
	}
	r.expect(0, "vm start db", "r0h0", "running")
	r.wantBoots("db@r0h0")

	// An operator follows the advice in the second machine's log.
	r.expect(3, "host readdress r0h0 --addr 10.0.0.99 --fenced", "still answers")
	r.setDead("r0h0", true)
	r.expect(3, "host readdress r0h0 --addr 10.0.0.99", "db may still be running")
	r.expect(2, "host readdress r0h0 --addr 10.0.0.2 --fenced", "r0h1")

	// The machine itself gets a new address.
	r.hold("renumbered", "db", runningCopy(r.record("db")))
	r.machines.Store(netip.MustParseAddr("10.0.0.50"), "renumbered")
	for range 2 {
		r.expect(0, "host readdress r0h0 --addr 10.0.0.50")
	}
	must.Do(t, store.RegisterHost(t.Context(), rigHost("r0h0", 50)))
	r.expect(0, "vm list db", "running")
}

func TestASecondMachineCannotTakeAHostsPlaceInAWipedStore(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	twin, store := r.twin()
	r.afterPowerCut(func() {
		r.store.Wipe()
		must.Do(t, store.RegisterHost(t.Context(), twin))
	})
	r.expect(3, "vm create db", "r0h0 has not reported")
	r.await("r0h0 has its address back", func() bool {
		return must.Get(r.ledger.Host(t.Context(), "r0h0")).Addr == rigHost("r0h0", 1).Addr
	})
	r.wantBoots("db@r0h0")
}

// A restore brings back a VM that was deleted, and whose address a later VM has.
func TestNoVMBootsWithTheAddressOfOneThatRuns(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create old --at r0h0")
	r.expect(0, "vm create new --at r1h0")
	r.hold("r0h0", "old", nil)
	taken := r.record("new").IP
	r.editRecord("old", func(vm *fleet.VM) { vm.IP = taken })
	for _, command := range []string{"vm start old", "recover old --boot", "vm create old --at r0h0"} {
		r.expect(3, command, fmt.Sprint("new has its address ", taken))
	}
	r.wantBoots("old@r0h0 new@r1h0")

	r.expect(0, "vm stop old new")
	r.expect(1, "vm start old new", "cannot boot")
	if list := r.expect(0, "vm list"); strings.Count(list, "running") != 1 {
		t.Errorf("after both were started at once:\n%s", list)
	}
}

func TestNoVMBootsIfOneThatRunsHasItsAddressAsAVirtualIPOrTheReverse(t *testing.T) {
	t.Parallel()
	for _, holder := range []string{"old", "new"} {
		r := newRig(t)
		r.expect(0, "vm create old --at r0h0")
		r.expect(0, "vm create new --at r1h0")
		r.expect(0, "vm virtual-ip old new --allow 100.64.0.99") // which they may share
		r.expect(0, "vm reboot old")
		r.expect(0, "vm stop old")
		r.expect(0, "audit")
		taken := r.record(map[string]string{"old": "new", "new": "old"}[holder]).IP
		r.editRecord(holder, func(vm *fleet.VM) { vm.Virtual = fleet.AddrsOf(taken) })
		r.expect(3, "vm start old", fmt.Sprint("new has its address ", taken))
		r.expect(1, "audit", fmt.Sprint("both have the address ", taken))
	}
}

// The reflectors would announce the route of a record that had been renewed.
func TestADeletedVMsRecordIsNotRenewedWithTheAddressOfOneThatRuns(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for _, command := range []string{"vm create stopped --at r0h0", "vm create lost --at r0h1", "vm create other --at r0h0", "vm create new --at r1h0", "vm stop stopped other"} {
		r.expect(0, command)
	}
	live := r.record("new")
	r.hold("r0h1", "lost", nil)
	r.editRecord("stopped", func(vm *fleet.VM) { vm.IP = live.IP })
	r.editRecord("lost", func(vm *fleet.VM) { vm.IP, vm.Incarnation = live.IP, "earlier" })
	stopped, lost := r.record("stopped"), r.record("lost")

	r.expect(3, "vm stop lost", "new has its address", "ferry vm delete lost")
	r.expect(0, "drain r0h0", "new has its address")
	if r.record("stopped") != stopped || r.record("lost") != lost || r.record("other").Host == "r0h0" {
		t.Errorf("after the drain there are:\n%s", r.expect(0, "vm list"))
	}

	// Nor does a return renew one, or wait for it.
	r.editRecord("other", func(vm *fleet.VM) { vm.IP = live.IP })
	other := r.record("other")
	r.expect(0, "undrain r0h0 --return", "new has its address")
	if r.record("other") != other {
		t.Errorf("after the return there are:\n%s", r.expect(0, "vm list"))
	}
}

func TestANetworkWithNoVMOutlastsAWipeUnlessItWasDeleted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "network create acme --subnet 10.1.0.0/24")
	r.expect(0, "network create gone --subnet 10.2.0.0/24")
	r.expect(0, "network delete gone")
	r.afterPowerCut(r.store.Wipe)
	if listed := r.expect(0, "network list", "10.1.0.0/24"); strings.Contains(listed, "gone") {
		t.Errorf("a wipe has brought back a network that was deleted:\n%s", listed)
	}
}

// comesBack deletes a stopped VM while its host is away. The store begins again, and the host then puts back what it has kept.
func comesBack(t *testing.T, beginAgain func(*rig)) bool {
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.expect(0, "vm stop db")
	kept := handover.Record(must.Get(r.ledger.VM(t.Context(), "db")))
	r.setDead("r0h0", true)
	r.expect(0, "host down r0h0")
	r.expect(0, "vm delete db")
	r.afterPowerCut(func() { beginAgain(r) })
	r.putBack(kept)
	return must.Get(r.ledger.VM(t.Context(), "db")).Exists
}

// putBack does what r0h0 would with a record that it has kept.
func (r *rig) putBack(kept handover.Record) {
	t := r.T
	host := r.store.Client(pki.Host, "r0h0")
	found := must.Get(host.VM(t.Context(), "db"))
	if next, needed := handover.PutBack(handover.Record(found), kept, "r0h0"); needed {
		if _, _, err := host.Swap(t.Context(), found, next); !ledger.Denied(err) {
			must.Do(t, err)
		}
	}
}

func TestAVMThatWasDeletedWhileItsHostWasAwayStaysDeletedThroughARestart(t *testing.T) {
	t.Parallel()
	if comesBack(t, func(r *rig) { r.store.Restart() }) {
		t.Error("the deleted VM has come back")
	}
}

func TestAVMThatWasDeletedWhileItsHostWasAwayStaysDeletedThroughAWipe(t *testing.T) {
	t.Parallel()
	if comesBack(t, func(r *rig) { r.store.Wipe() }) {
		t.Error("the deleted VM has come back")
	}
}

// The host is back before the controller, and after a second wipe.
func TestAVMThatWasTakenFromAnAbsentHostAndThenDeletedStaysDeleted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	kept := handover.Record(must.Get(r.ledger.VM(t.Context(), "db")))
	r.setDead("r0h0", true)
	r.hold("r0h0", "db", nil)
	r.expect(0, "host down r0h0")
	r.expect(0, "vm start db --at r1h0 --fenced")
	r.expect(0, "vm delete db")
	r.afterPowerCut(r.store.Wipe)
	r.afterPowerCut(func() {
		r.store.Wipe()
		r.putBack(kept)
		if !r.record("db").Stopped {
			t.Fatal("the host has put nothing back")
		}
	})
	if must.Get(r.ledger.VM(t.Context(), "db")).Exists {
		t.Error("the deleted VM has come back")
	}

	r.setDead("r0h0", false)
	r.register(rigHost("r0h0", 1))
	r.await("the deletion is forgotten", func() bool { return len(must.Get(backup.Absences(t.Context(), r.ledger))) == 0 })
}

func TestAReturnThatFindsNoVMSaysIfTheHomesMayHaveBeenLost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	const note = "may have lost the homes"
	r.expect(0, "vm create db --at r0h1")
	r.afterPowerCut(r.store.Restart)
	if got := r.run("undrain r1 --return"); got.code != 0 || strings.Contains(got.stderr, note) {
		t.Errorf("after a restart the return ends with %d\n%s", got.code, got.stderr)
	}
	r.afterPowerCut(r.store.Wipe)
	r.afterPowerCut(r.store.Restart)
	r.expect(0, "undrain r1 --return", "no VM was brought back", note)
}

func TestADrainedHostKeepsAStoppedVMsRecordUntilTheNextHostHasIt(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.expect(0, "vm stop db")
	digest := r.record("db").Digest()
	var polls, toldToKeep atomic.Int32
	r.onPoll.Store("r0h0", func(req *agentv1.StatusRequest) {
		if req.Stopped.GetDigests()["db"] == digest {
			toldToKeep.Add(1)
		}
		polls.Add(1)
	})
	var keptMeanwhile atomic.Bool
	r.onReassert.Store("r1h0", func() {
		before := toldToKeep.Load()
		keptMeanwhile.Store(eventually(time.Minute, func() bool { return toldToKeep.Load() >= before+2 }))
	})
	r.expect(0, "drain r0h0 --exclude r0h1")
	r.await("r0h0 has kept the record while r1h0 was reading it", keptMeanwhile.Load)
	kept, asked := toldToKeep.Load(), polls.Load()
	r.await("r0h0 may forget it", func() bool { return polls.Load()-asked > toldToKeep.Load()-kept+1 })
}

func TestAStoppedVMOutlastsAWipeAndTheLossOfItsHost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.expect(0, "vm stop db")
	r.afterPowerCut(r.store.Wipe)
	r.expect(0, "host down r0h0 --fenced")
	r.expect(0, "vm create web")
	if !r.record("db").Stopped {
		t.Error("the stopped VM is gone")
	}
}

// Its host cannot vouch until the copy has gone, and until then nothing can be created.
func TestADeletedVMsCopyCanBeDiscardedAfterAWipe(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	stray := runningCopy(r.record("db"))
	r.expect(0, "vm delete db")
	r.afterPowerCut(r.store.Wipe)
	r.register(rigHost(contradictedHost, 9))
	r.hold(contradictedHost, "db", stray)
	r.denials.Store("db", "its permit's signature is wrong") // the copy might then be the only one of a VM that is still wanted
	r.expect(3, "vm discard db "+contradictedHost)
	r.denials.Delete("db")
	r.expect(0, "vm discard db "+contradictedHost, "discarded")
}

// Its agent would register it as open, and only the controllers' memory has its hold.
func TestAHostIsNotSafeToPowerOffUntilAWipedStoreHasItsHoldAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "drain r0h0")
	r.expect(0, "host check r0h0")

	r.store.Wipe()
	r.register(rigHost("r0h1", 2))
	r.register(rigHost("r1h0", 3))
	r.await("the leader has seen the wipe", func() bool { return strings.Contains(r.run("vm create web").stderr, "r0h0 has not reported") })
	r.await("the check says why r0h0 is not safe", func() bool {
		got := r.run("host check r0h0 --wait 0s")
		if got.code == 0 {
			t.Fatal("r0h0 is called safe, and the store has no record of it")
		}
		return strings.Contains(got.stdout+got.stderr, "r0h0 has not registered")
	})

	r.register(rigHost("r0h0", 1))
	r.await("r0h0 is safe", func() bool { return r.run("host check r0h0 --wait 0s").code == 0 })
	if !must.Get(r.ledger.Host(t.Context(), "r0h0")).Cordoned {
		t.Error("r0h0 is called safe, and its record is open")
	}
}
