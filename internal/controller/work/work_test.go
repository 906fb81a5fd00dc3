package work

import (
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/fleet"
)

func TestClaimsKeepAVMsRoomExactlyOnce(t *testing.T) {
	reboot, restart := Claim{Kind: Rebooting}, Claim{Kind: Restarting, Host: "b"}
	growOn := func(host string) Claim {
		return Claim{Kind: Rebooting, Growth: lifecycle.Growth{Host: host, Memory: 3 * fleet.GiB}}
	}
	whole := func(host string) Room { return Room{Host: host, Whole: true} }
	more := func(host string) Room { return Room{Host: host, Memory: 2 * fleet.GiB} }
	for _, test := range []struct {
		name    string
		stopped bool
		claims  []Claim
		want    []Room
	}{
		{"a start", true, []Claim{{Kind: Changing}, {Kind: Resuming}}, nil},
		{"a reboot whose VM still runs", false, []Claim{reboot}, nil},
		{"a reboot whose VM is off", true, []Claim{reboot}, []Room{whole("a")}},
		{"two reboots", true, []Claim{reboot, reboot}, []Room{whole("a")}},
		{"a restart", true, []Claim{reboot, restart}, []Room{whole("b")}},
		{"a restart that has been called off", true, []Claim{reboot, {Kind: Restarting}}, nil},
		{"growth at home", true, []Claim{growOn("a")}, []Room{whole("a"), more("a")}},
		{"growth on another host", false, []Claim{growOn("b")}, []Room{whole("b"), more("b")}},
		{"growth in a restart", false, []Claim{growOn("b"), restart}, []Room{whole("b"), more("b")}},
	} {
		var table Table
		vm := fleet.VM{Spec: fleet.Spec{Memory: fleet.GiB}, Host: "a", Stopped: test.stopped}
		for i := range test.claims {
			table.Add(&test.claims[i])
		}
		if got := table.RoomOf(vm); !slices.Equal(got, test.want) {
			t.Errorf("%s keeps %v, want %v", test.name, got, test.want)
		}
		for i := range test.claims {
			table.Remove(&test.claims[i])
		}
		if table.RoomOf(vm) != nil || table.MayBoot(vm.Name) {
			t.Errorf("%s has left a claim", test.name)
		}
	}
}
