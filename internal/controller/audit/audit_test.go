package audit

import (
	"fmt"
	"math"
	"net/netip"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
)

func record(name string, vni uint32, mac, ip byte, sequence uint32) fleet.VM {
	nic := fleet.NIC{VNI: vni, MAC: fleet.MAC{2, 5: mac}, IP: netip.AddrFrom4([4]byte{100, 64, 0, ip})}
	return fleet.VM{Spec: fleet.Spec{Name: name, NIC: nic}, Host: "h", Sequence: sequence, Permit: fleet.Permit{Serial: 1, Sequence: 1}}
}

func TestWhichRecordsAreWrong(t *testing.T) {
	db := record("db", 1, 1, 1, 5)
	tests := []struct {
		name      string
		other     fleet.VM
		deletedAt uint32 // db's MAC
		want      string
	}{
		{"a neighbour", record("web", 1, 2, 2, 1), 4, ""},
		{"another tenant with the same addresses", record("web", 2, 1, 1, 1), 0, ""},
		{"a decoy", record("decoy", 1, 1, 2, math.MaxUint32), 0, "both have the address 02:00:00:00:00:01"},
		{"a stolen IP address", record("decoy", 1, 2, 1, 1), 0, "both have the address 100.64.0.1"},
		{"a deleted decoy", record("web", 1, 2, 2, 1), 5, "db has no route"},
		{"the last sequence", record("web", 1, 2, 2, math.MaxUint32), 0, "no honest history"},
		{"a sequence that a liar has driven up", record("web", 1, 2, 2, 1<<20), 0, "above its permit"},
	}
	for _, test := range tests {
		problems := Records([]fleet.VM{db, test.other}, map[location.Key]uint32{location.KeyOf(db.NIC): test.deletedAt})
		if len(problems) != min(len(test.want), 1) || !strings.Contains(fmt.Sprint(problems), test.want) {
			t.Errorf("%s: got %v, want %q", test.name, problems, test.want)
		}
	}
}

func TestALyingEndpointCannotUseUpSequences(t *testing.T) {
	db := record("db", 1, 1, 1, 5)
	if !Credible(db, 1007, 1) || Credible(db, 1<<20, 1) || !Credible(db, 1<<20, 2) {
		t.Error("one endpoint should be believed about a small lead, and two about a large one")
	}
	for _, above := range []uint32{fleet.MaxSequence, math.MaxUint32} {
		if sequence, err := Outbid(db, above); err == nil {
			t.Errorf("%d was outbid by %d", above, sequence)
		}
	}
}
