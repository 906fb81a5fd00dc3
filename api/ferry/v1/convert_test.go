package ferryv1

import (
	"encoding/json"
	"net/netip"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/fleet"
)

var specs = []fleet.Spec{
	{
		Name: "db-0", Group: "db", Tenant: "acme", Memory: fleet.GiB, Hypervisor: fleet.Standin,
		NIC:    fleet.NIC{VNI: 7, MAC: fleet.MAC{2, 0, 0, 0, 0, 1}, IP: netip.MustParseAddr("100.64.0.1")},
		Policy: fleet.Policy{MaxSilence: 20 * time.Millisecond, MaxSlowdown: 0, Spread: true, SpreadRacks: true},
		Workload: fleet.Workload{Seed: 3, Fill: fleet.Fill{Zero: 0.2, Text: 0.3}, Dirty: fleet.Dirty{
			Rate: 900 * fleet.MBps, Pattern: fleet.Zipf, WorkingSet: 0.25, BytesPerPage: 64, Drift: time.Second,
			Burst: fleet.Burst{Rate: 1500 * fleet.MBps, Every: 4 * time.Second, For: time.Millisecond},
		}},
	},
	{
		Name: "linux", Tenant: "acme", Memory: fleet.GiB, Policy: fleet.DefaultPolicy, Hypervisor: fleet.QEMU,
		Guest: fleet.Guest{CPUs: 2, Kernel: "/k", Initrd: "/i", Cmdline: "quiet", Disk: "/d", Devices: "pvpanic i6300esb", Machine: "pc-q35-8.0", CPU: "EPYC", Accelerator: fleet.KVM},
	},
	{Name: "gateway", Tenant: "acme", Policy: fleet.DefaultPolicy, Hypervisor: fleet.External, Interface: "veth0"},
}

func TestSpecsSurviveTheAPI(t *testing.T) {
	for _, want := range specs {
		if got, err := SpecOf(want).Fleet(); err != nil || got != want {
			t.Errorf("got %+v, %v\nwant %+v", got, err, want)
		}
	}
}

func TestSpecsAreChecked(t *testing.T) {
	tests := []struct{ name, spec, complaint string }{
		{"a name and memory are enough", `{"name": "a", "memory": 1048576}`, ""},
		{"no name", `{"memory": 1048576}`, "is not a name"},
		{"a name that is a path", `{"name": "../a", "memory": 1048576}`, "is not a name"},
		{"part of a page", `{"name": "a", "memory": 1048577}`, "whole pages"},
		{"an address of the wrong family", `{"name": "a", "memory": 1048576, "ip": "fd00::1"}`, "not an IPv4 address"},
		{"the DHCP server's MAC", `{"name": "a", "memory": 1048576, "mac": "06:fe:00:00:00:67"}`, "DHCP server"},
		{"a broadcast MAC", `{"name": "a", "memory": 1048576, "mac": "ff:ff:ff:ff:ff:ff"}`, "multicast"},
		{"a slowdown in percent", `{"name": "a", "memory": 1048576, "policy": {"max_slowdown": 50}}`, "from 0 to 1"},
		{"no silence at all", `{"name": "a", "memory": 1048576, "policy": {"max_silence": "0s"}}`, "such as 50ms"},
		{"a guest with nothing to boot", `{"name": "a", "memory": 1048576, "qemu": {}}`, "kernel or a disk"},
		{"more fill than memory", `{"name": "a", "memory": 1048576, "standin": {"fill_zero": 0.6, "fill_text": 0.6}}`, "shares of memory"},
	}
	for _, test := range tests {
		var spec Spec
		if err := protojson.Unmarshal([]byte(test.spec), &spec); err != nil {
			t.Fatal(err)
		}
		got, err := spec.Fleet()
		if test.complaint == "" && (err != nil || got.Policy != fleet.DefaultPolicy || got.Tenant != DefaultTenant) {
			t.Errorf("%s: got %+v, %v; want the defaults", test.name, got, err)
		}
		if test.complaint != "" && (err == nil || !strings.Contains(err.Error(), test.complaint)) {
			t.Errorf("%s: got %v; want a complaint about %q", test.name, err, test.complaint)
		}
	}
}

// Whatever is accepted, the ledger can store and the API can give back.
func FuzzSpec(f *testing.F) {
	for _, spec := range specs {
		wire, _ := proto.Marshal(SpecOf(spec))
		f.Add(wire)
	}
	f.Fuzz(func(t *testing.T, wire []byte) {
		var spec Spec
		if proto.Unmarshal(wire, &spec) != nil {
			return
		}
		accepted, err := spec.Fleet()
		if err != nil {
			return
		}
		if _, err := json.Marshal(accepted); err != nil {
			t.Error(err)
		}
		if again, err := SpecOf(accepted).Fleet(); err != nil || again != accepted {
			t.Errorf("got %+v, %v\nwant %+v", again, err, accepted)
		}
	})
}
