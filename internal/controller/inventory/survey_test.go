package inventory

import (
	"testing"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

func TestASurveyFindsAHostThatOnlyRoutesStillName(t *testing.T) {
	withRig(t, allHosts, nil, func(_ *testing.T, r *rig) {
		r.wantBlockers("r0")
		r.says("r1h0", answer{incarnation: firstIncarnation, nextHops: []string{"10.0.0.1", "10.0.0.77"}})
		r.wantBlockers("r0", "10.0.0.77")
	})
}

func TestASurveyWaitsForAHostThatHasNotReportedSinceARestore(t *testing.T) {
	retired := hostAt(1, "r0-old", "r0", fleet.GiB)
	retired.Down = true
	for name, hosts := range map[string][]fleet.Host{
		"an ordinary host":                     {r0h0, r1h0},
		"a host that offers no memory":         {hostAt(1, "r0h0", "r0", 0), r1h0},
		"a host with a retired host's address": {retired, r0h0, r1h0},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, hosts, nil, func(_ *testing.T, r *rig) {
				r.apply(ledger.Update{Reset: true, Incarnation: "second", Hosts: hosts})
				r.says("r1h0", answer{incarnation: "second", nextHops: []string{"10.0.0.1"}})
				r.silence("r0h0")
				r.wantBlockers("r0", "r0h0")
				r.says("r0h0", answer{incarnation: "second"})
				r.wantBlockers("r0")
			})
		})
	}
}

func TestAHostWithVMsAndNoRackMayStandInAnyRack(t *testing.T) {
	db, rackless := vmOn("r0h0", "db"), hostAt(1, "r0h0", "", 0)
	withRig(t, []fleet.Host{rackless, r0h1, r1h0, gateway}, []fleet.VM{db, portOn("gateway", "port")}, func(_ *testing.T, r *rig) {
		r.wantBlockers("r0", "r0h0")
		r.wantBlockers("r1", "r0h0")
		r.wantBlockers("r0h1") // one host is not in doubt

		r.apply(ledger.Update{DeletedVMs: []string{"db"}}) // as if a restore had lost the record
		r.wantBlockers("r0", "r0h0")
		r.says("r0h0", answer{incarnation: firstIncarnation})
		r.wantBlockers("r0")

		r.says("r0h0", answer{incarnation: firstIncarnation, copies: []*agentv1.Copy{copyOf(db)}})
		r.apply(ledger.Update{Hosts: []fleet.Host{r0h0}})
		r.wantBlockers("r1")
	})
}

func TestAHostCannotHideAForgottenOneByRegisteringItsAddress(t *testing.T) {
	impostor := r1h0
	impostor.Addr = r0h0.Addr
	routesToForgottenHost := answer{incarnation: firstIncarnation, nextHops: []string{"10.0.0.1"}}

	t.Run("after it has answered at its own", func(t *testing.T) {
		withRig(t, []fleet.Host{r0h1, r1h0}, []fleet.VM{vmOn("r1h0", "own")}, func(_ *testing.T, r *rig) {
			r.says("r0h1", routesToForgottenHost)
			r.silence("r1h0")
			r.apply(ledger.Update{Hosts: []fleet.Host{impostor}})
			r.awaitPoll()
			r.wantBlockers("r0", "10.0.0.1")

			declaredDown := impostor
			declaredDown.Down = true
			r.apply(ledger.Update{Hosts: []fleet.Host{declaredDown}})
			r.wantBlockers("r0", "10.0.0.1")
		})
	})
	t.Run("from the start", func(t *testing.T) {
		withRig(t, []fleet.Host{r0h1}, nil, func(_ *testing.T, r *rig) {
			r.says("r0h1", routesToForgottenHost)
			r.apply(ledger.Update{Hosts: []fleet.Host{impostor}})
			r.awaitPoll()
			r.wantBlockers("r0", "10.0.0.1")

			r.says("r1h0", answer{incarnation: firstIncarnation}) // so the address is its own after all
			r.awaitPoll()
			r.wantBlockers("r0")
		})
	})
}

func TestAHostOfAnotherRackThatHasNeverAnsweredBlocksNoSurvey(t *testing.T) {
	moving := vmOn("r0h1", "db")
	moving.Move = fleet.Move{ID: "open", From: "r0h1", To: "r1h0", State: fleet.Open}
	for _, vm := range []fleet.VM{vmOn("r1h0", "db"), moving} {
		withRig(t, []fleet.Host{r0h1}, nil, func(_ *testing.T, r *rig) {
			r.says("r0h1", answer{incarnation: firstIncarnation, nextHops: []string{"10.0.0.3"}})
			r.apply(ledger.Update{Hosts: []fleet.Host{r1h0}, VMs: []fleet.VM{vm}})
			r.awaitPoll()
			r.wantBlockers("r0")
		})
	}
}

func TestAHostWithVMsOfItsOwnCannotHideAForgottenOne(t *testing.T) {
	impostor, own := r1h0, vmOn("r1h0", "own")
	impostor.Addr = r0h0.Addr
	own.NIC = fleet.NIC{VNI: 1, MAC: fleet.MAC{2, 0, 0, 0, 0, 1}}
	ownRoute := &agentv1.Route{Addr: "10.0.0.1", Vni: 1, Mac: own.MAC[:]}
	forgottenRoute := &agentv1.Route{Addr: "10.0.0.1", Vni: 1, Mac: []byte{2, 0, 0, 0, 0, 2}}

	withRig(t, []fleet.Host{r0h1}, nil, func(_ *testing.T, r *rig) {
		r.apply(ledger.Update{Hosts: []fleet.Host{impostor}, VMs: []fleet.VM{own}})
		r.awaitPoll()
		r.says("r0h1", answer{incarnation: firstIncarnation, nextHops: []string{"10.0.0.1"}, routes: []*agentv1.Route{ownRoute, forgottenRoute}})
		r.wantBlockers("r0", "10.0.0.1")

		r.says("r0h1", answer{incarnation: firstIncarnation, nextHops: []string{"10.0.0.1"}, routes: []*agentv1.Route{ownRoute}})
		r.wantBlockers("r0") // it is only a dead host
	})
}

func TestAHostOfAnotherRackCannotBlockASurveyByNotAnswering(t *testing.T) {
	r1h1 := hostAt(5, "r1h1", "r1", fleet.GiB)
	withRig(t, []fleet.Host{r0h0, r1h0, r1h1}, nil, func(_ *testing.T, r *rig) {
		r.says("r1h0", answer{incarnation: firstIncarnation, withholdsRoutes: true})
		r.wantBlockers("r0")
		r.says("r1h1", answer{incarnation: firstIncarnation, nextHops: []string{"10.0.0.77"}})
		r.wantBlockers("r0", "10.0.0.77") // it is asked instead
	})
}

func TestAHostWhoseRackHasAHostsNameTakesNoVMs(t *testing.T) {
	withRig(t, []fleet.Host{r0h0, r0h1, hostAt(3, "thief", "r0h0", fleet.TiB)}, nil, func(t *testing.T, r *rig) {
		if hosts := r.Views.View(job.Scope{Places: []string{"r0h0"}}).Fleet; hosts["thief"].Memory > 0 || hosts["r0h0"].Memory == 0 {
			t.Errorf("the thief offers %v, and r0h0 %v", hosts["thief"].Memory, hosts["r0h0"].Memory)
		}
		r.wantBlockers("r0h0", "thief")
		r.wantBlockers("r0h1")
	})
}
