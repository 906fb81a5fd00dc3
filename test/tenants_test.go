package test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/controller/fencing/bmctest"
)

const unattendedFleet = `
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, store_members: 1, controllers: 1}
vms: [{group: idle, at: r0h0, memory: 16MiB}]
`

func TestADrainFencesAHostOnlyOnceItsVMsServeNobody(t *testing.T) {
	l := newLab(t, unattendedFleet).up()
	l.createStandIn("db", "acme", "--at", "r0h1")
	bmc := l.useFenceAgent(l.switchOff, "--fence-after", "10s", "--fence-at-most", "1")
	network := l.netOf("ferry-keeper", "db")
	l.shIn(network, "nft 'add table ip own; add chain ip own in { type filter hook input priority 0; }; add rule ip own in ip protocol tcp drop'")
	l.kill("r0h1")
	l.expect(0, "drain r0 --id night --deadline 10m --detach")
	l.eventuallySays("events host.fence", "so its VMs may be serving")
	if bmc.State("r0h1") != bmctest.On || l.countProcesses("ferry-keeper\x00db\x00") != 1 {
		t.Fatal("a host whose firewall drops only TCP was switched off")
	}

	l.shIn(network, silence)
	l.expect(0, "attach night")
	l.eventuallySays("events db", "vm.evacuate")
	if vm := l.vm("db"); bmc.State("r0h1") != bmctest.Off || l.countProcesses("ferry-keeper\x00db\x00") != 1 || !strings.HasPrefix(vm.Host, "r1") {
		t.Errorf("after the drain, the VM is %+v, and its old host's switch is %v", vm, bmc.State("r0h1"))
	}
	l.expect(0, "history --tenant acme", "evacuation")
}

func TestADrainWaitsForAHoldAndTheTenantLearnsWhatItCost(t *testing.T) {
	l := newLab(t, unattendedFleet).up()
	l.createStandIn("db", "acme", "--at", "r0h1")
	l.expect(0, "vm hold --tenant acme --until 1h --reason audit")
	l.expect(3, "drain r0 --deadline 10m", "audit", "ferry vm hold --lift --tenant acme")
	l.expect(0, "drain r0 --id night --deadline 2h --detach")
	l.eventuallySays("history --since 1h", "idle")
	if host := l.vm("db").Host; host != "r0h1" {
		t.Fatal("the held VM has moved to", host)
	}

	ends := time.Now().Add(5 * time.Second).Truncate(time.Second)
	if r := l.try("vm", "hold", "--tenant", "acme", "--until", ends.Format(time.RFC3339), "--reason", "nearly done"); r.code != 0 {
		l.expect(0, "vm hold --tenant acme --lift") // the machine is so slow that the time has passed
	}
	l.expect(0, "attach night")
	var moves []struct {
		VM, Outcome, Silence string
		Ended                time.Time
		Slowdown             *float64
	}
	l.decode(&moves, "history", "--tenant", "acme", "--since", "30d")
	if len(moves) == 0 || moves[0].VM != "db" || moves[0].Outcome != "committed" || moves[0].Ended.Before(ends) || moves[0].Slowdown == nil {
		t.Fatalf("the hold ended at %v, and the history is %+v", ends, moves)
	}
	silent, _ := time.ParseDuration(moves[0].Silence)
	l.expect(0, "events db", "pause="+silent.String())
}

func TestADrainOutlastsAPowerCutAfterWhichItsDestinationRackStaysDead(t *testing.T) {
	l := newLab(t, `
fleet: {racks: 4, hosts_per_rack: 2, host_memory: 1GiB, store_members: 1, controllers: 1}
vms: [{group: idle, count: 4, at: r0, memory: 16MiB}]
`).up()
	l.expect(0, "cordon r2 r3")
	l.expect(0, "drain r0 --id night --deadline 10h --bandwidth 1Mbit --detach")
	l.expect(0, "uncordon r2 r3")
	l.signal("controller0", syscall.SIGSTOP) // until useFenceAgent kills it
	store := l.kill("store0")
	l.switchOff("r1h0")
	l.switchOff("r1h1")
	store.start()
	bmc := l.useFenceAgent(l.switchOff, "--fence-after", "10s")
	l.eventuallyRuns("cap", "night", "--bandwidth", "0")
	l.eventuallySays("explain night", "ferry host down r1 --fenced")

	// With power, the rack might only be cut off.
	l.eventuallySays("events host.fence", "[refused]")
	if bmc.State("r1h0") != bmctest.On || bmc.State("r1h1") != bmctest.On {
		t.Fatal("a host was switched off, and no neighbour could probe for it")
	}
	bmc.Set("r1h0", bmctest.Off)
	bmc.Set("r1h1", bmctest.Off)
	l.eventuallySays("explain night", "drained")
}
