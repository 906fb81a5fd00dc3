package scenario

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

const small = `fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB}
vms:
  - {group: db, count: 3, at: [r0], memory: 256MiB}
`

func mustParse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func shipped(t testing.TB) [][]byte {
	top, _ := filepath.Glob("../../../scenarios/*.yaml")
	nested, _ := filepath.Glob("../../../scenarios/*/*.yaml")
	var files [][]byte
	for _, path := range append(top, nested...) {
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Parse(data); err != nil {
			t.Errorf("%s: %v", path, err)
		}
		files = append(files, data)
	}
	return files
}

func TestDefaults(t *testing.T) {
	s := mustParse(t, small+`
traffic: [{to: db, rate: 10}]
steps: [{drain: r0}, {at: 0s, move: db}]
faults: [{when: {phase: paused}, do: kill, target: source}]`)
	for _, c := range []struct{ got, want any }{
		{s.Seeded, false},
		{s.Fleet, Fleet{2, 2, fleet.GiB, 10 * fleet.Gbit, 0, 20 * fleet.Gbit, 0, false, 0, 0, true, 4, 3, false, false, 2, 2, 3}},
		{s.Groups[0].Tenant, "default"},
		{s.Groups[0].Policy, fleet.DefaultPolicy},
		{s.Traffic[0], Traffic{To: "db", From: []string{"r0", "r1"}, Rate: 10, Size: 128, Line: 5}},
		{s.Steps[0], Step{Verb: Drain, Subject: "r0", Deadline: 20 * time.Minute, Expect: []Outcome{Drained}, Line: 6}},
		{s.Steps[1].Timed, true},
		{s.Faults[0].When, When{VM: AnyVM, Phase: "paused", Nth: 1}},
	} {
		if !reflect.DeepEqual(c.got, c.want) {
			t.Errorf("got %#v, want %#v", c.got, c.want)
		}
	}
}

func TestAZeroIsNotADefault(t *testing.T) {
	s := mustParse(t, small+"  - {group: g, at: r1h0, memory: 4MiB, policy: {max_slowdown: 0}}\nseed: 0")
	if got := s.Groups[1].Policy; got.MaxSlowdown != 0 || got.MaxSilence != 50*time.Millisecond || !s.Seeded {
		t.Errorf("policy %+v, seeded %v", got, s.Seeded)
	}
}

func TestGroupsAreDealtInOrder(t *testing.T) {
	s := mustParse(t, small+"  - {group: web, count: 4, at: [r1h1, r0], memory: 4MiB}")
	var got []string
	for _, vm := range s.VMs() {
		got = append(got, vm.Name+"@"+vm.Host)
	}
	want := strings.Fields("db-0@r0h0 db-1@r0h1 db-2@r0h0 web-0@r1h1 web-1@r0h0 web-2@r0h1 web-3@r1h1")
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAGroupIsDealtOverAllHostsAndManyTenants(t *testing.T) {
	s := mustParse(t, small+"  - {group: web, count: 200, at: [all], memory: 4MiB, tenants: 5}")
	onHost, ofTenant := map[string]int{}, map[string]int{}
	for _, vm := range s.VMs()[3:] {
		onHost[vm.Host]++
		ofTenant[s.TenantOf(vm)]++
	}
	if len(onHost) != 4 || onHost["r1h1"] != 50 || len(ofTenant) != 5 {
		t.Errorf("the hosts have %v, and the tenants %v", onHost, ofTenant)
	}
}

func TestMistakesNameTheirLine(t *testing.T) {
	tests := []struct{ name, more, want string }{
		{"an unknown key", "colour: red", `line 4: unknown key "colour"`},
		{"an unknown key, deep down", "  - group: a\n    dirty:\n      speed: 1", `line 6: unknown key "speed"`},
		{"another verb's key", "steps:\n  - drain: r0\n    to: r1", `line 6: unknown key "to" in a drain step`},
		{"two verbs", "steps: [{drain: r0, move: db}]", `line 4: unknown key "move"`},
		{"no verb", "steps: [{at: 1s}]", "line 4: a step needs one of"},
		{"a key twice", "name: a\nname: b", "line 5: name is given twice"},
		{"a missing key", "  - {group: a, at: r0}", `line 4: a group of VMs needs the key "memory"`},
		{"a size without a unit", "  - {group: a, at: r0, memory: 4}", `line 4: memory: "4" is not a size`},
		{"half a VM", "  - {group: a, count: 1.5}", "line 4: count must be a number"},
		{"a share over one", "  - {group: a, fill: {zero: 2}}", "line 4: zero must be a number from 0 to 1"},
		{"a rack that is not there", "steps: [{drain: r2}]", `line 4: "r2" is no rack or host`},
		{"a second rack that is not there", "steps: [{drain: [r0, r2]}]", `line 4: "r2" is no rack or host`},
		{"a rack twice", "steps: [{drain: [r0, r0]}]", "line 4: drain names r0 twice"},
		{"a drain of nothing", "steps: [{drain: []}]", "line 4: drain names no rack"},
		{"one tenant and many", "  - {group: a, tenant: t, tenants: 2}", "line 4: a group takes tenant or tenants"},
		{"a VM that is not there", "steps: [{move: db-3}]", `line 4: "db-3" is no group or VM`},
		{"an overfull host", "  - {group: a, at: r0h0, memory: 768MiB}", "line 4: a-0 needs 768MiB, and r0h0 has 512MiB left"},
		{"a group named like a VM", "  - {group: db-1, at: r1, memory: 4MiB}", "line 4: group db-1 clashes"},
		{"a drain cannot commit", "steps: [{drain: r0, expect: committed}]", `line 4: expect: "committed" is not one of`},
		{"a source without a move", "faults: [{when: {at: 1s}, do: kill, target: source}]", "line 4: only a fault on a phase"},
		{"a host cannot lag", "faults: [{when: {at: 1s}, do: lag, by: 1s, target: r0}]", "line 4: only reflector"},
		{"slow needs a rate", "faults: [{when: {at: 1s}, do: slow, target: r0}]", `needs the key "rate"`},
		{"two kinds of when", "faults: [{when: {at: 1s, every: 1s}, do: kill, target: r0}]", `unknown key "every"`},
	}
	for _, tt := range tests {
		if _, err := Parse([]byte(small + tt.more)); err == nil || !strings.Contains(err.Error(), tt.want) {
			t.Errorf("%s: got %v, want %s", tt.name, err, tt.want)
		}
	}
}

func TestScale(t *testing.T) {
	story := func(link, dirty, second string) *Scenario {
		return mustParse(t, strings.NewReplacer("LINK", link, "DIRTY", dirty, "SECOND", second).Replace(`
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, host_link: LINK}
vms: [{group: db, at: r0, memory: 1GiB, dirty: {rate: DIRTY, burst: {rate: DIRTY, every: 2s, for: 1s}}}]
steps: [{at: SECOND, wait: SECOND, deadline: SECOND}]
faults: [{when: {every: SECOND}, do: slow, rate: LINK, target: r0, for: SECOND}]`))
	}
	got, want := story("8Gbit", "100MB/s", "1s"), story("2Gbit", "25MB/s", "4s")
	got.Scale(0.25)
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

// FuzzParse starts from the shipped scenarios, which must all parse.
func FuzzParse(f *testing.F) {
	for _, file := range shipped(f) {
		f.Add(file)
	}
	f.Add([]byte("fleet: &a {racks: *a}\nvms: &b [*b]"))
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Parse(data)
		if err != nil {
			return
		}
		for _, vm := range s.VMs() {
			if len(s.Fleet.Hosts(vm.Host)) != 1 || !slices.Equal(s.Members(vm.Name), []string{vm.Name}) {
				t.Fatalf("%s on %s is not what the scenario knows by those names", vm.Name, vm.Host)
			}
		}
		if _, err := json.Marshal(s); err != nil {
			t.Fatal("cannot be recorded:", err)
		}
	})
}
