package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallowmere/ferry/api/client"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller"
	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

// An idleAgent answers from memory, so the benchmark leaves out the cost of the network.
type idleAgent struct {
	agentv1.AgentServiceClient
	incarnation string
	copies      []*agentv1.Copy
	list        atomic.Pointer[agentv1.Edition]
}

func (a *idleAgent) Status(context.Context, *connect.Request[agentv1.StatusRequest]) (*connect.Response[agentv1.StatusResponse], error) {
	return connect.NewResponse(&agentv1.StatusResponse{Incarnation: a.incarnation, Copies: a.copies, HostList: a.list.Load()}), nil
}

func (a *idleAgent) KeepHostList(_ context.Context, req *connect.Request[agentv1.KeepHostListRequest]) (*connect.Response[agentv1.KeepHostListResponse], error) {
	a.list.Store(req.Msg.List.GetEdition())
	return connect.NewResponse(&agentv1.KeepHostListResponse{}), nil
}

// BenchmarkLargestFleet runs a store, a leader and the command in one process, with 16,000 hosts and
// 480,000 VMs. Run it with -benchtime 3x. It needs about 8 GiB.
func BenchmarkLargestFleet(b *testing.B) {
	const hosts, vmsPerHost = 16000, 30
	ctx, store := b.Context(), storetest.Start(b)
	records := store.Client(pki.Controller, "controller")
	incarnation := must.Get(records.Incarnation(ctx))
	agents := map[string]*idleAgent{}
	for rack := range hosts / 40 {
		var all []fleet.Host
		var vms []fleet.VM
		for i := range 40 {
			h := fleet.Host{Name: fmt.Sprint("r", rack, "h", i), Rack: fmt.Sprint("r", rack), Addr: netip.AddrFrom4([4]byte{10, byte(rack >> 8), byte(rack), byte(1 + i)}), Memory: fleet.TiB, Link: 10 * fleet.Gbit}
			agent := &idleAgent{AgentServiceClient: agentv1.NewAgentServiceClient(notFound{}, "http://rig"), incarnation: incarnation}
			all, agents[h.Name] = append(all, h), agent
			for j := range vmsPerHost {
				vm := fleet.VM{Spec: fleet.Spec{Name: fmt.Sprint("vm-", j, "-", h.Name), Tenant: h.Rack, Memory: fleet.GiB}, Host: h.Name, Sequence: 1, Incarnation: incarnation}
				vm.NIC = fleet.NIC{VNI: uint32(1 + rack), MAC: fleet.MAC{2, 0, 0, 0, byte(i), byte(j)}, IP: netip.AddrFrom4([4]byte{100, 64, byte(i), byte(j)})}
				vm.Signed.Serial = time.Now().UnixMicro() // or the leader would migrate the record
				vm.Permit.SettingsSerial = vm.Signed.Serial
				vms, agent.copies = append(vms, vm), append(agent.copies, runningCopy(vm))
			}
		}
		must.Do(b, errors.Join(records.RegisterHost(ctx, all...), records.Create(ctx, vms...)))
	}

	addr, home := storetest.Loopback(), b.TempDir()
	c := controller.New(ledger.Leader{Name: "controller", Addr: addr}, store.Authority, records, func(h fleet.Host) agentv1.AgentServiceClient { return agents[h.Name] }, settledRoutes{new(rig)})
	c.UseDisk(backup.File(filepath.Join(home, "hosts")), backup.File(filepath.Join(home, "vms")))
	listener := must.Get(net.Listen("tcp", netip.AddrPortFrom(addr, fleet.ControllerPort).String()))
	var running sync.WaitGroup
	b.Cleanup(running.Wait)
	running.Go(func() { c.Run(ctx) })
	running.Go(func() { _ = daemon.Serve(ctx, listener, store.Identity(pki.Controller, "controller"), c.Handler()) })
	must.Do(b, store.Authority.Issue(filepath.Join(home, "certs"), pki.Operator, "ann"))
	must.Do(b, client.Config{Controllers: []netip.Addr{addr}, Certs: filepath.Join(home, "certs")}.Write(home))
	for _, agent := range agents {
		if !eventually(5*time.Minute, func() bool { return agent.list.Load() != nil }) {
			b.Fatal("the leader has not reached every host")
		}
	}

	if !eventually(5*time.Minute, func() bool { return len(must.Get(records.Version(ctx)).Hosts) == hosts }) {
		b.Fatal("the fleet's version does not cover every host")
	}
	time.Sleep(5 * time.Second) // for the leader's last pass over the records

	b.Run("idle", func(b *testing.B) {
		used := func() time.Duration {
			var usage syscall.Rusage
			must.Do(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
			return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		}
		before := used()
		for b.Loop() {
			time.Sleep(4 * time.Second)
		}
		b.ReportMetric(float64(used()-before)/float64(b.Elapsed()), "cores")
	})
	for _, list := range []struct {
		command, inRow string
		rows           int
	}{{"vm list", "\nvm-", hosts * vmsPerHost}, {"vm list --at r7", "\nvm-", 40 * vmsPerHost}, {"host list", " 10.", hosts}} {
		b.Run(list.command, func(b *testing.B) {
			for b.Loop() {
				var out bytes.Buffer
				root := Root()
				root.SetOut(&out)
				root.SetErr(io.Discard)
				execute(ctx, root, strings.Fields(list.command+" --config "+filepath.Join(home, client.ConfigFile)))
				if rows := bytes.Count(out.Bytes(), []byte(list.inRow)); rows != list.rows {
					b.Fatalf("%s has %d rows, want %d", list.command, rows, list.rows)
				}
			}
		})
	}
	b.Run("scrape", func(b *testing.B) {
		registry := prometheus.NewRegistry()
		registry.MustRegister(c.Metrics())
		for b.Loop() {
			must.Get(registry.Gather())
		}
	})
}
