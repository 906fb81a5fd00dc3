package cli

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
)

func (a listAgent) domains() []*agentv1.UnmanagedDomain {
	stored, _ := a.rig.unmanaged.Load(a.host)
	domains, _ := stored.([]*agentv1.UnmanagedDomain)
	return domains
}

func (a listAgent) DescribeDomains(context.Context, *connect.Request[agentv1.DescribeDomainsRequest]) (*connect.Response[agentv1.DescribeDomainsResponse], error) {
	response := new(agentv1.DescribeDomainsResponse)
	for _, d := range a.domains() {
		domain := &agentv1.Domain{Name: d.Name, Uuid: d.Uuid, Memory: int64(64 * fleet.MiB), Cpus: 1}
		if card, has := a.rig.interfaces.Load(d.Name); has {
			domain.Interfaces = append(domain.Interfaces, card.(*agentv1.DomainInterface))
		}
		response.Domains = append(response.Domains, domain)
	}
	return connect.NewResponse(response), nil
}

const firstUUID, secondUUID = "00000000-0000-4000-8000-000000000001", "00000000-0000-4000-8000-000000000002"

// The store has lost the release of one domain. libvirt has started the other again, and its host keeps it off its bridge.
func TestAReleasedDomainIsNotAdoptedFromARestoredRecord(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.unmanaged.Store("r0h0", []*agentv1.UnmanagedDomain{{Name: "released", Uuid: firstUUID}, {Name: "restarted", Uuid: secondUUID, Joined: true}})
	r.expect(0, "vm adopt released --at r0h0")
	r.expect(0, "vm adopt restarted --at r0h0")
	r.stopController()
	r.hold("r0h0", "released", nil)
	r.hold("r0h0", "restarted", nil)
	r.restoreWithRoutes()

	r.await("the restarted domain, which comes second, is taken back", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.copies["r0h0"]["restarted"] != nil
	})
	r.wantBoots("released@r0h0 restarted@r0h0 restarted@r0h0")
	r.expect(exitRefused, "host check r0h0 --wait 0s", "may have been released")

	// Half way through this adoption, the domain looks like one that libvirt has started again.
	var polls atomic.Int32
	r.onConfirmAbsent.Store("released", func() {
		r.onPoll.Store("r0h0", func(*agentv1.StatusRequest) { polls.Add(1) })
		eventually(time.Minute, func() bool { return polls.Load() >= 2 })
	})
	r.expect(0, "vm adopt released --at r0h0")
	r.wantBoots("released@r0h0 restarted@r0h0 restarted@r0h0 released@r0h0")
}

// Bug 151.
func TestADomainThatStartsWithAnEditedInterfaceDoesNotPassForStopped(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	mac := []byte{0x52, 0x54, 0, 0, 0, 1}
	r.interfaces.Store("db", &agentv1.DomainInterface{Mac: mac, Bridge: "br0"})
	r.unmanaged.Store("r0h0", []*agentv1.UnmanagedDomain{{Name: "db", Uuid: firstUUID}})
	r.expect(0, "vm adopt db --at r0h0 --join br0=acme --ip 52:54:00:00:00:01=100.64.0.9")

	r.stopController()
	r.interfaces.Store("db", &agentv1.DomainInterface{Mac: mac, Bridge: "br0", Obstacle: "its port is isolated"})
	r.hold("r0h0", "db", nil)
	r.startController()
	r.await("db is listed as unplugged", func() bool { return strings.Contains(r.run("vm list db").stdout, "unplugged") })
	r.expect(1, "audit", "was edited or removed")
	r.expect(exitRefused, "vm delete db", "libvirt runs db")
	r.expect(exitRefused, "vm release db", "shut db down")

	r.unmanaged.Delete("r0h0")
	r.expect(0, "vm release db")
}

// Bug 152.
func TestARepeatedAdoptionIgnoresNothingThatItIsAskedFor(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.interfaces.Store("db", &agentv1.DomainInterface{Mac: []byte{0x52, 0x54, 0, 0, 0, 1}, Bridge: "br0"})
	r.unmanaged.Store("r0h0", []*agentv1.UnmanagedDomain{{Name: "db", Uuid: firstUUID}})
	const adopt, join = "vm adopt db --at r0h0", " --join br0=acme --ip 52:54:00:00:00:01=100.64.0.9"
	for range 2 {
		r.expect(0, adopt+join+" --max-silence 10s --group g")
	}
	r.expect(0, adopt)
	r.expect(1, adopt+" --max-silence 20ms", "another policy")
	r.expect(1, adopt+" --spread", "another policy")
	r.expect(1, adopt+" --group h", "not in the group h")
	r.expect(1, adopt+join+",fd00::5", "another network or address")
}

// Bug 697.
func TestAStopMissesNoDomainThatLibvirtHasStarted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	db := []*agentv1.UnmanagedDomain{{Name: "db", Uuid: firstUUID}}
	r.unmanaged.Store("r0h0", db)
	r.expect(0, "vm adopt db --at r0h0")
	for range 3 {
		r.unmanaged.Store("r0h0", db)
		r.onShutDown.Store("db", func() { r.unmanaged.Delete("r0h0") })
		r.expect(0, "vm stop db --force")
		if _, runs := r.unmanaged.Load("r0h0"); runs {
			t.Fatal("the stop has succeeded, and the domain runs")
		}
	}

	r.unmanaged.Store("r1h0", db)
	r.await("the other host has reported the domain", func() bool { return strings.Contains(r.run("audit").stdout, "r1h0") })
	r.expect(exitRefused, "vm stop db --force", "libvirt runs db on r1h0")
}

func TestNoDomainThatRunsTheStoreIsAdopted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.interfaces.Store("control", &agentv1.DomainInterface{Mac: []byte{0x52, 0x54, 0, 0, 0, 1}, Bridge: "br0", Ips: []string{r.ledger.Members()[0].String()}})
	r.interfaces.Store("db", &agentv1.DomainInterface{Mac: []byte{0x52, 0x54, 0, 0, 0, 2}, Bridge: "br0", Ips: []string{"192.0.2.9"}})
	r.unmanaged.Store("r0h0", []*agentv1.UnmanagedDomain{{Name: "control", Uuid: firstUUID}, {Name: "db", Uuid: secondUUID}})
	r.expect(1, "vm adopt control db --at r0h0", "a member of Ferry's store")
	r.wantBoots("db@r0h0")
}

// Bug 1882. The old copy outlasts the first check.
func TestADrainWaitsForTheRedirectOfADomainThatHasLeft(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.definitions.Store("db", &agentv1.Domain{Name: "db", Uuid: firstUUID, Memory: int64(64 * fleet.MiB), Cpus: 1})
	r.unmanaged.Store("r1h0", []*agentv1.UnmanagedDomain{{Name: "db", Uuid: firstUUID}})
	r.expect(0, "vm adopt db --at r1h0")
	r.unmanaged.Delete("r1h0")
	old := runningCopy(r.record("db"))
	old.Gate, old.Sequence = string(fleet.Released), old.Sequence-1
	r.hold("r0h0", "db", old)
	r.expect(3, "host check r0h0 --wait 0s --json", `"leaving"`)

	defer time.AfterFunc(confirmTimeout+2*time.Second, func() { r.hold("r0h0", "db", nil) }).Stop()
	r.expect(0, "drain r0h0", "r0h0 is safe to power off")
}
