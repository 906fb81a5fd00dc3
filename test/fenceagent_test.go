package test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/controller/fencing/bmctest"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/namespace"
)

const fencedFleet = `
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, store_members: 1, controllers: 1}
vms: [{group: idle, at: r0h0, memory: 16MiB}]
`

// useFenceAgent restarts the only controller with Debian's fence_redfish. The BMCs are on that
// controller's loopback, and call cutPower.
func (l *lab) useFenceAgent(cutPower func(host string), flags ...string) *bmctest.BMC {
	pid, _ := l.process(filepath.Join(l.dir, "nodes", "controller0", "certs"))
	network := must.Get(os.Open(fmt.Sprintf("/proc/%d/ns/net", pid)))
	defer network.Close()
	var listener net.Listener
	must.Do(l.t, namespace.Inside(network, func() (err error) {
		listener, err = net.Listen("tcp", "127.0.0.1:0")
		return err
	}))
	bmc := bmctest.Serve(l.t, listener, cutPower)
	controller := l.kill("controller0")
	controller.args = append(controller.args, "--fence", bmctest.Agent, "--fence-options", bmc.OptionsFile)
	controller.args = append(controller.args, flags...)
	controller.start()
	l.eventuallyRuns("host", "list")
	return bmc
}

func (l *lab) switchOff(host string) {
	if r := l.try("lab", "power", "off", host); r.code != 0 {
		l.t.Errorf("power %s off: %v", host, r)
	}
}

// Bug 640. The host answers nobody, and its VM runs on.
func TestAHostThatIsCutOffIsFencedOnlyByItsPowerSwitch(t *testing.T) {
	l := newLab(t, fencedFleet).up()
	l.createStandIn("db", "acme", "--at", "r0h1")
	bmc := l.useFenceAgent(l.switchOff)
	l.shIn(l.netOf(filepath.Join(l.dir, "nodes", "r0h1", "certs")), silence)
	l.eventuallyRuns("host", "down", "r0h1")

	for _, command := range []string{"host evacuate r0h1", "host down r0h1", "vm start db", "recover db --boot", "vm delete db"} {
		l.expect(3, command+" --fenced", "reports its power as on", "ferry host fence r0h1")
	}
	l.expect(3, "host fence r0h1 --manual", "reports its power as on")
	bmc.Set("r0h1", bmctest.Dead)
	l.expect(3, "host evacuate r0h1 --fenced", "r0h1 may have power", "--manual")
	bmc.Set("r0h1", bmctest.Stuck)
	l.expect(1, "host fence r0h1", "r0h1 may still have power")
	bmc.Set("r0h1", bmctest.Dead)
	l.expect(3, "vm start db --fenced", "r0h1 may have power")
	if copies := l.countProcesses("ferry-keeper\x00db\x00"); copies != 1 || l.vm("db").Host != "r0h1" {
		t.Fatalf("before its host is off, the VM has %d copies, and is on %s", copies, l.vm("db").Host)
	}

	bmc.Set("r0h1", bmctest.On)
	l.expect(0, "host fence r0h1", "r0h1 is powered off")
	l.expect(0, "host evacuate r0h1 --fenced", "evacuated")
	if copies := l.countProcesses("ferry-keeper\x00db\x00"); copies != 1 || l.vm("db").Host == "r0h1" {
		t.Errorf("after the evacuation, the VM has %d copies, and is on %s", copies, l.vm("db").Host)
	}
	l.eventuallySays("events", "host.fence")
}

func TestAFenceEndsNoWorkingHostsVMsAndNeedsNoBMC(t *testing.T) {
	l := newLab(t, fencedFleet).up()
	l.createStandIn("db", "acme", "--at", "r0h1")
	l.expect(3, "host fence r0h1", "has no fence agent")
	var reopening sync.WaitGroup
	defer reopening.Wait()
	bmc := l.useFenceAgent(func(host string) {
		if host == "r1h1" { // an operator reopens it while the fence agent runs
			reopening.Go(func() { l.try("undrain", host) })
			time.Sleep(time.Second)
			l.try("move", "db", "--to", host, "--deadline", "5s")
		}
		if host != "r0h0" { // whose options name another machine
			l.switchOff(host)
		}
	})
	l.expect(3, "host fence r0", "not safe to power off", "--force")
	l.expect(3, "host fence r0h1 --manual", "its agent answers")
	if bmc.State("r0h0") != bmctest.On || bmc.State("r0h1") != bmctest.On {
		t.Fatal("a refused fence has cut some power")
	}
	l.expect(1, "host fence r0h0 --force", "another machine's switch")
	l.eventuallyRuns("drain", "r1h1")
	l.expect(0, "host fence r1h1", "r1h1 is powered off")
	if host := l.vm("db").Host; host != "r0h1" {
		t.Fatal("the VM has gone to a host that was losing its power:", host)
	}

	l.kill("r0h1")
	l.expect(3, "host fence r0h1", "the kernel of r0h1 answers", "--force")
	l.switchOff("r0h1")
	bmc.Set("r0h1", bmctest.Dead)
	l.expect(3, "host evacuate r0h1 --fenced", "ferry host fence r0h1 --manual")
	l.expect(0, "host fence r0h1 --manual")
	l.expect(0, "host evacuate r0h1 --fenced", "evacuated")
}
