package cli

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/reflector"
	"github.com/tallowmere/ferry/internal/system/must"
)

// cutOffSinceTheRestore adds a host that has never reported under the store's incarnation.
func (r *rig) cutOffSinceTheRestore() {
	r.register(fleet.Host{Name: contradictedHost, Rack: "r2", Addr: netip.MustParseAddr("127.0.0.99")})
	r.setDead(contradictedHost, true)
}

// Each VM may have left r0h0 in a move that the restored store has forgotten.
func TestNoCommandBootsOrStopsAVMThatMayRunOnAnUnheardHost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	names := r.createUnprovenVMs(r.cutOffSinceTheRestore)
	r.expectRefusals(names, "silent")
	r.expect(0, "host down "+contradictedHost)
	r.expectRefusals(names, "down")
	r.wantNoCopies("r0h0")
}

// The host joined after the backup was taken, and has not reached the store since. Only the other
// hosts' routes still show that it exists.
func TestNoVMIsBootedThatMayRunOnAHostWhichTheStoreHasForgotten(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	names := r.createUnprovenVMs(func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.nextHops = []string{"10.0.0.99"}
	})
	r.awaitHostsReports()
	for _, name := range names {
		before := r.record(name)
		for _, command := range []string{"vm start %s", "vm start %s --fenced", "vm create %s --at r0h0", "recover %s --boot"} {
			r.expect(3, fmt.Sprintf(command, name))
		}
		if r.record(name) != before {
			t.Errorf("the record of %s has changed", name)
		}
	}
	r.wantNoCopies("r0h0")
	r.expect(3, "vm start reclaimed", "forgotten the host at 10.0.0.99")
	r.expect(0, "host add gone --addr 10.0.0.99")
	r.expect(0, "host down gone")
	r.expect(0, "vm start reclaimed")
}

// The hosts report, but are too slow to read their routes, which would show the forgotten host.
func TestNoVMIsBootedWhileTheSearchForForgottenHostsFails(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	withholdRoutes := func(withheld bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.routesWithheld = withheld
	}
	names := r.createUnprovenVMs(func() { withholdRoutes(true) })
	r.awaitHostsReports()
	for _, name := range names {
		r.expect(3, "vm start "+name, "has not shown its routes")
	}
	r.wantNoCopies("r0h0")
	withholdRoutes(false)
	r.expect(0, "vm start reclaimed")
}

// A former host can put back the record that the VM had before its disk was identified, and can
// say what it likes of a copy. With a new permit it would lock the true host out.
func TestAFormerHostGetsNoNewPermitByClaimingToHoldACopy(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0 --disk /d")
	r.cutOffSinceTheRestore()
	r.editRecord("db", func(vm *fleet.VM) {
		vm.Guest.DiskID = ""
		vm.Reclaimed = true
	})
	before := r.record("db")

	r.hold("r0h0", "db", &agentv1.Copy{Vm: "db", Gate: string(fleet.GateUnknown)})
	if got := ferry(t, "vm create db --at r0h0 --disk /d --config "+r.config); got.code != 3 || r.record("db") != before {
		t.Errorf("vm create ended with code %d, and left %+v", got.code, r.record("db"))
	}

	r.editRecord("db", func(vm *fleet.VM) { vm.Move = fleet.Move{ID: "m", From: "r0h0", To: "r1h0", State: fleet.Aborted} })
	before = r.record("db")
	r.hold("r0h0", "db", &agentv1.Copy{Vm: "db", Gate: string(fleet.Released), InDoubt: true})
	if got := ferry(t, "recover db --boot --config "+r.config); got.code != 3 || r.record("db") != before {
		t.Errorf("recover ended with code %d, and left %+v", got.code, r.record("db"))
	}
}

// createUnprovenVMs leaves r0h0 with each kind of unproven record, and with no copy.
func (r *rig) createUnprovenVMs(restore func()) (names []string) {
	records := map[string]func(*fleet.VM){
		"restored":              func(vm *fleet.VM) { vm.Incarnation = "old" },
		"restored-and-stopped":  func(vm *fleet.VM) { vm.Incarnation, vm.Stopped = "old", true },
		"reclaimed":             func(vm *fleet.VM) { vm.Reclaimed = true },
		"reclaimed-and-stopped": func(vm *fleet.VM) { vm.Reclaimed, vm.Stopped = true, true },
	}
	for kind := range records {
		r.expect(0, "vm create "+kind+" --at r0h0")
	}
	restore()
	for kind, edit := range records {
		r.hold("r0h0", kind, nil)
		r.editRecord(kind, edit)
		names = append(names, kind)
	}
	return names
}

// awaitHostsReports repeats a start that must be refused, until the reason is no longer
// a host that the controller has yet to poll.
func (r *rig) awaitHostsReports() {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		got := ferry(r.T, "vm start reclaimed --config "+r.config)
		if got.code != 3 {
			r.Fatalf("vm start ended with code %d\n%s", got.code, got.stderr)
		}
		if !strings.Contains(got.stderr, "has not reported since") {
			return
		}
	}
	r.Fatal("some host has never reported")
}

func (r *rig) expectRefusals(names []string, unheardHostIs string) {
	commands := map[string]string{"vm start ": "", "vm stop ": "", "vm reboot ": "", "vm create ": " --at r0h0", "recover ": " --boot"}
	for _, name := range names {
		for verb, flags := range commands {
			before := r.record(name)
			got := ferry(r.T, verb+name+flags+" --config "+r.config)
			if changed := r.record(name) != before; got.code != 3 || changed {
				r.Errorf("beside a %s host, %s%s ended with code %d, and the record changed: %v\n%s", unheardHostIs, verb, name, got.code, changed, got.stderr)
			}
		}
	}
}

func (r *rig) wantNoCopies(host string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for vm := range r.copies[host] {
		r.Errorf("%s has booted %s", host, vm)
	}
}

// The endpoints hold the route of the host that really runs the VM, and an audit outbids that.
func TestAnAuditDoesNotVouchForAFormerHost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h0")
	r.cutOffSinceTheRestore()
	r.editRecord("web", func(vm *fleet.VM) { vm.Reclaimed = true })
	before := r.record("web")
	claimed := location.At(before.NIC, must.Get(r.ledger.Host(t.Context(), "r0h0")).Addr, before.Sequence)
	held := location.At(before.NIC, netip.MustParseAddr("127.0.0.99"), before.Sequence+1)
	r.mu.Lock()
	r.wrongRoutes = []reflector.Difference{{VM: "web", Want: &claimed, Has: &held, Hosts: []string{"r0h1", "r1h0"}}}
	r.mu.Unlock()

	ferry(t, "audit --config "+r.config)
	after := r.record("web")
	if after.Sequence <= held.Sequence {
		t.Errorf("the audit left the sequence at %d", after.Sequence)
	}
	if after.Permit != before.Permit {
		t.Error("the audit gave r0h0 a newer permit than the VM's true host can have")
	}
	r.expect(0, "vm stop web")
	r.expect(3, "vm start web --at r1h0", "restored")
}

func TestARebootStopsNoVMThatItCouldNotStart(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h0")
	r.cutOffSinceTheRestore()
	r.editRecord("web", func(vm *fleet.VM) { vm.Reclaimed = true })
	r.expect(3, "vm reboot web", "was left running")
}

// A host lists no copy that it is still launching, so the VM seems lost. The host may then be
// cut off before it can say that the VM runs.
func TestAVMThatMayBeBootingIsNotTakenForShutDown(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for _, verb := range []string{"start", "stop"} {
		r.expect(0, "vm create "+verb+" --at r0h0")
		r.hold("r0h0", verb, nil)
		r.launching.Store(verb, true)
		if got := ferry(t, "vm "+verb+" "+verb+" --config "+r.config); got.code != 3 {
			t.Errorf("vm %s ended with code %d", verb, got.code)
		}
	}
	r.setDead("r0h0", true)
	r.expect(0, "host down r0h0")
	r.expect(3, "vm start start --at r1", "may still be running", "--fenced")
	r.expect(3, "vm start stop --at r1", "may still be running", "--fenced")
	r.expect(0, "vm start start stop --at r1 --fenced")
}

func TestAVMThatMayRunOnAnUnheardHostIsNotDeleted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for _, name := range []string{"here", "elsewhere"} {
		r.expect(0, "vm create "+name+" --at r0h0")
		r.editRecord(name, func(vm *fleet.VM) { vm.Reclaimed = true })
	}
	r.cutOffSinceTheRestore()
	r.hold("r0h0", "elsewhere", nil)

	r.expect(3, "vm delete here elsewhere", "elsewhere may run on a host that has not reported")
	if r.record("here").Name == "" || r.record("elsewhere").Name == "" {
		t.Fatal("a deletion that was refused has removed a record")
	}
	r.expect(0, "vm delete here")
	r.expect(0, "host down "+contradictedHost)
	r.expect(0, "vm delete elsewhere")
}

// r0h0 may be a former host that has lied, and the VM may run on the host that is cut off. A permit
// for a move would lock that host out.
func TestAVMThatMayRunOnAnUnheardHostIsNotMoved(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h0")
	r.afterPowerCut(func() {
		record := r.record("web")
		r.store.Wipe()
		r.setDead("r0h0", false)
		r.setDead("r0h1", true)
		r.register(rigHost("r0h0", 1))
		record.Incarnation = must.Get(r.ledger.Incarnation(t.Context()))
		record.Reclaimed = true
		must.Do(t, r.ledger.Create(t.Context(), record))
	})
	r.expect(3, "vm reboot web", "r0h1")
	if r.run("move web --to r1h0 --dry-run").code == 0 {
		t.Error("the move of an unproven record is accepted")
	}
	r.expect(0, "drain r0h0 --dry-run --json", "may be running on r0h1")
	r.expect(0, "host down r0h1 --fenced")
	r.expect(0, "move web --to r1h0 --dry-run")
}

// wipeUnderController wipes the store while r0h1 is dead. The records are then claimed by these hosts.
func (r *rig) wipeUnderController(claimants map[string]string) {
	var claims []fleet.VM
	for name, host := range claimants {
		vm := r.record(name)
		vm.Host, vm.Reclaimed = host, true
		r.hold(host, name, runningCopy(vm))
		claims = append(claims, vm)
	}
	r.setDead("r0h1", true)
	r.store.Wipe()
	r.register(rigHost("r0h0", 1))
	r.register(rigHost("r1h0", 3))
	for _, vm := range claims {
		vm.Incarnation = must.Get(r.ledger.Incarnation(r.Context()))
		must.Do(r, r.ledger.Create(r.Context(), vm))
	}
}

func TestAfterAWipeADeadHostHoldsUpOnlyTheVMsThatItMayRun(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --count 2 --at r0h0")
	r.expect(0, "vm create db --count 2 --at r0h1")
	r.wipeUnderController(map[string]string{"web-0": "r0h0", "web-1": "r0h0", "db-0": "r0h0"})
	r.await("web can be moved", func() bool { return r.run("move web --to r1h0 --dry-run").code == 0 })
	r.expect(0, "host down r0h1")
	r.expect(3, "move db-0 --to r1h0 --dry-run --deadline 3s", "may be running on r0h1")
	r.expect(3, "move db --to r1h0 --dry-run", "the group db")
	r.expect(3, "vm virtual-ip db --revoke 100.64.0.200", "the group db")
}

// The other controller may have led, and moved the VM, while this one was cut off.
func TestOneControllersMemoryLetsNoVMMoveAfterAWipe(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	other := inventory.New(r.ledger, r.dial)
	ctx, stop := context.WithCancel(t.Context())
	go other.Run(ctx)
	must.Get(backup.New("other", r.ledger, other).Update(ctx, nil))
	stop()
	r.expect(0, "vm create web --at r0h0")
	r.wipeUnderController(map[string]string{"web": "r0h0"})
	r.await("the move is refused", func() bool {
		got := r.run("move web --to r1h0 --dry-run --deadline 3s")
		if got.code == 0 {
			t.Fatal("the move is accepted")
		}
		return strings.Contains(got.stdout+got.stderr, "may be running on r0h1")
	})
}

func TestADeadHostHoldsUpNoMoveIfTheStoreHasOnlyRestarted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h1")
	r.afterPowerCut(r.store.Restart)
	incarnation := must.Get(r.ledger.Incarnation(t.Context()))
	r.editRecord("web", func(vm *fleet.VM) { vm.Incarnation, vm.Reclaimed = incarnation, true })
	r.expect(0, "move web --to r1h0 --dry-run")
}

func TestAVMInDoubtIsRecoveredAfterARestartOnceEveryHostHasReported(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h0")
	r.cutOffSinceTheRestore()
	r.leaveInDoubt("web")
	r.setDead("r1h0", false)
	r.editRecord("web", func(vm *fleet.VM) { vm.Incarnation = "old" })
	for _, command := range []string{"recover web", "recover web --boot"} {
		r.expect(3, command, "may have moved on")
	}
	r.expect(0, "host down "+contradictedHost+" --fenced")
	r.hold("r0h1", "web", &agentv1.Copy{Vm: "web", Gate: string(fleet.Released), InDoubt: true})
	r.run("audit") // which asks every host
	r.expect(3, "recover web", "r0h1 holds a copy")
	r.hold("r0h1", "web", nil)
	r.await("web is recovered", func() bool { return r.run("recover web").code == 0 })
}

func TestADriftedRecordRisesAboveItsCopy(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --at r0h0")
	r.editRecord("web", func(vm *fleet.VM) { vm.Sequence, vm.Reclaimed = handover.MaxDrift+1003, true })
	held := runningCopy(r.record("web"))
	held.Sequence += 1002
	r.hold("r0h0", "web", held)
	r.await("web has a new permit", func() bool {
		r.run("audit")
		return r.record("web").Permit.Sequence > held.Sequence
	})
}

func TestARefusalAfterARestartDoesNotSayThatTheStoreWasRestored(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r1h0")
	r.expect(0, "vm stop db")
	r.afterPowerCut(func() {
		r.store.Restart()
		must.Do(t, os.Remove(r.disk)) // so nothing shows that the store has lost nothing
	})
	r.expect(3, "vm start db", "has restarted or been restored", "r0h0")
	r.expect(0, "host down r0h0")
	r.expect(3, "vm start db", "has restarted or been restored", "--fenced")
}

func TestARotationWaitsForASilentHostThatTheStoreHasForgotten(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for _, host := range []string{"r0h0", "r0h1", "r1h0"} { // the check would dial their addresses, which are not on loopback
		r.setDead(host, true)
		r.await(host+" is removed", func() bool {
			return r.run("host down "+host+" --fenced").code == 0 && r.run("host remove "+host).code == 0
		})
	}
	r.cutOffSinceTheRestore()
	r.await("the controller's disk has that host alone", func() bool {
		list, _ := os.ReadFile(r.disk) // there may be none yet
		return strings.Contains(string(list), "127.0.0.99") && !strings.Contains(string(list), "10.0.0.")
	})
	r.stopController()
	r.store.Wipe()
	r.startController()
	r.await("the host is listed", func() bool { return strings.Contains(r.run("host list").stdout, contradictedHost) })
	r.expect(3, "authority check trusted", "host "+contradictedHost+" cannot be asked")

	// Its VMs are put back only once it is fenced, and the old authority has signed their permits.
	r.expect(0, "host down "+contradictedHost)
	r.expect(3, "authority check trusted", "host "+contradictedHost+" cannot be asked", "--fenced")
	r.expect(0, "host down "+contradictedHost+" --fenced")
	r.await("the host is no obstacle", func() bool {
		got := r.run("authority check trusted")
		return got.code != 1 && !strings.Contains(got.stdout+got.stderr, contradictedHost)
	})
}

func TestAHostThatIsListedIsNotCalledForgotten(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.createUnprovenVMs(func() {
		r.setDead(contradictedHost, true)
		r.cutOffSinceTheRestore()
		r.mu.Lock()
		defer r.mu.Unlock()
		r.nextHops = []string{"127.0.0.99"}
	})
	r.expect(0, "host down "+contradictedHost)
	r.await("the other hosts have reported", func() bool {
		return !strings.Contains(ferry(t, "vm start reclaimed --fenced --config "+r.config).stderr, "has not reported since")
	})
	r.expect(3, "vm start reclaimed --fenced", "where returned has not answered", "ferry host down returned --fenced")
	r.expect(0, "host down returned --fenced")
	r.expect(0, "vm start reclaimed")
}
