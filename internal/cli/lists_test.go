package cli

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestPagesShowEachVMOnceWhileOthersComeAndGo(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --count 7 --memory 16MiB --at r0")
	r.expect(0, "vm create db --memory 16MiB --at r1")
	api := r.api(pki.Operator)
	for _, request := range []*ferryv1.ListVMsRequest{{}, {At: "r0"}, {Names: []string{"web"}}, {Brief: true}} {
		r.expect(0, "vm create a --memory 16MiB --at r0")
		var names []string
		for request.PageSize = 2; ; {
			page := must.Get(api.ListVMs(t.Context(), request))
			if len(page.Vms) > 2 {
				t.Errorf("%v: a page has %d VMs", request, len(page.Vms))
			}
			for _, vm := range page.Vms {
				names = append(names, vm.Spec.Name)
			}
			if request.PageToken == "" {
				r.expect(0, "vm delete a")
			}
			if request.PageToken = page.NextPageToken; request.PageToken == "" {
				break
			}
		}
		want := "web-0 web-1 web-2 web-3 web-4 web-5 web-6"
		if request.At != "" {
			want = "a " + want
		} else if request.Names == nil {
			want = "a db " + want
		}
		if got := strings.Join(names, " "); got != want {
			t.Errorf("%v: the pages have %s", request, got)
		}
	}
	if all := must.Get(api.FerryServiceClient.ListVMs(t.Context(), &ferryv1.ListVMsRequest{})); len(all.Vms) != 8 || all.NextPageToken != "" {
		t.Errorf("a client that knows no pages gets %v", all)
	}
}

func TestACommandListsMoreThanAPageOfHostsAndVMs(t *testing.T) {
	t.Parallel()
	const many = 10001
	r := newRig(t)
	incarnation := must.Get(r.ledger.Incarnation(t.Context()))
	var hosts []fleet.Host
	var vms []fleet.VM
	for i := range many {
		hosts = append(hosts, fleet.Host{Name: fmt.Sprint("s", i), Rack: fmt.Sprint("rack ", i%7), Addr: netip.AddrFrom4([4]byte{10, 1, byte(i >> 8), byte(i)}), Simulated: true})
		vms = append(vms, fleet.VM{Spec: fleet.Spec{Name: fmt.Sprint("vm", i), NIC: fleet.NIC{VNI: 1, MAC: fleet.MAC{2, 0, 0, 0, byte(i >> 8), byte(i)}}}, Host: hosts[i].Name, Sequence: 1, Incarnation: incarnation})
	}
	must.Do(t, errors.Join(r.ledger.RegisterHost(t.Context(), hosts...), r.ledger.Create(t.Context(), vms...)))
	for command, want := range map[string]int{"vm list": many, "host list": many + 3} {
		rows := strings.Split(strings.TrimSpace(r.expect(0, command)), "\n")[1:]
		rows = slices.DeleteFunc(rows, func(line string) bool { return strings.Contains(line, " is on probation until ") }) // a note under the table
		if distinct := len(slices.Compact(slices.Sorted(slices.Values(rows)))); len(rows) != want || distinct != want {
			t.Errorf("%s has %d rows, of which %d differ; want %d", command, len(rows), distinct, want)
		}
	}
}

func TestTheCountsOfVMsFollowEveryChangeOfState(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --count 3 --memory 16MiB --at r0h0")
	registry := prometheus.NewRegistry()
	registry.MustRegister(r.controller.Metrics())
	awaitCounts := func(want string) {
		t.Helper()
		r.await("the metrics count "+want, func() bool {
			var counts []string
			for _, family := range must.Get(registry.Gather()) {
				for _, m := range family.Metric {
					if family.GetName() == "ferry_controller_vms" && m.Gauge.GetValue() > 0 {
						counts = append(counts, fmt.Sprint(m.Gauge.GetValue(), " ", m.Label[0].GetValue()))
					}
				}
			}
			return strings.Join(counts, ", ") == want
		})
	}
	awaitCounts("3 running")
	r.expect(0, "vm stop web-0")
	awaitCounts("2 running, 1 stopped")
	failing := runningCopy(r.record("web-1"))
	failing.DiskError = true
	r.hold("r0h0", "web-1", failing)
	awaitCounts("1 disk-error, 1 running, 1 stopped")
	r.hold("r0h0", "web-1", nil)
	awaitCounts("1 lost, 1 running, 1 stopped")
	r.setDead("r0h0", true)
	awaitCounts("1 stopped, 2 unknown")
}
