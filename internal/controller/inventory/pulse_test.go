package inventory

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

func (a tableAgent) Pulse(ctx context.Context, req *connect.Request[agentv1.PulseRequest]) (*connect.ServerStreamForClient[agentv1.PulseResponse], error) {
	return agentv1.NewAgentServiceClient(tablePulse{a, time.Duration(req.Msg.IntervalNs)}, "http://agent").Pulse(ctx, req)
}

// A tablePulse beats while its host has an answer in the table. Its digest is the number of copies.
type tablePulse struct {
	tableAgent
	interval time.Duration
}

func (p tablePulse) Do(request *http.Request) (*http.Response, error) {
	body, beats := io.Pipe()
	go func() {
		defer beats.Close()
		for wait.For(request.Context(), p.interval) {
			p.rig.tableMu.Lock()
			says, answers := p.rig.answers[p.host]
			p.rig.tableMu.Unlock()
			if beat := must.Get(proto.Marshal(&agentv1.PulseResponse{Digest: uint64(len(says.copies))})); answers {
				beats.Write(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(beat))), beat...))
			}
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": request.Header["Content-Type"]}, Body: body}, nil
}

func largeFleet() (hosts []fleet.Host, vms []fleet.VM) {
	for i := range 1000 {
		hosts = append(hosts, hostAt(byte(i), fmt.Sprint("h", i), fmt.Sprint("r", i/40), fleet.GiB))
		vms = append(vms, vmOn(hosts[i].Name, fmt.Sprint("vm", i)))
	}
	return hosts, vms
}

func TestAQuietHostOfALargeFleetIsSeldomPolled(t *testing.T) {
	hosts, vms := largeFleet()
	withRig(t, hosts, vms, func(t *testing.T, r *rig) {
		time.Sleep(5 * time.Second)
		r.tableMu.Lock()
		clear(r.calls)
		r.tableMu.Unlock()

		r.silence("h1")
		r.says("h2", answer{incarnation: firstIncarnation})
		r.apply(ledger.Update{Incarnation: firstIncarnation, VMs: []fleet.VM{vmOn("h3", "new")}})
		time.Sleep(2 * time.Second)
		r.tableMu.Lock()
		defer r.tableMu.Unlock()
		wantKeys(t, "the hosts that were polled", r.calls, "h1", "h2", "h3")
	})
}

func TestTheJobsAreShownOnlyWhatHasChanged(t *testing.T) {
	hosts, vms := largeFleet()
	withRig(t, hosts, vms, func(t *testing.T, r *rig) {
		time.Sleep(5 * time.Second)
		in := job.Interest{Follows: func(vm string) bool { return vm == "vm500" }, Watches: func(host, _ string) bool { return host == "h0" }}
		if v := r.Views.Changes(in); v.Partial || len(v.Fleet) != len(hosts) {
			t.Fatalf("the first view has %d hosts", len(v.Fleet))
		}

		r.silence("h500")
		r.silence("h501")
		r.apply(ledger.Update{Incarnation: firstIncarnation, VMs: []fleet.VM{vmOn("h2", "vm1")}, DeletedVMs: []string{"vm3"}})
		time.Sleep(2 * time.Second)
		v := r.Views.Changes(in)
		wantKeys(t, "the hosts", v.Fleet, "h1", "h2", "h3", "h500", "h501")
		wantKeys(t, "the VMs", v.VMs, "vm1", "vm500")
		if fmt.Sprint(v.GoneVMs) != "[vm3]" {
			t.Errorf("%v have gone", v.GoneVMs)
		}

		r.apply(ledger.Update{Reset: true, Incarnation: "restored", Hosts: hosts, VMs: vms})
		wantKeys(t, "the VMs after a restore", r.Views.Changes(in).VMs, "vm0", "vm500")
	})
}
