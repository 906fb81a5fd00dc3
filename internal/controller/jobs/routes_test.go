package jobs_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

var clientsMAC = fleet.MAC{2, 0, 0, 0, 1, 1}

// createClient adds a VM to the tenant of all the others.
func (s *stage) createClient() {
	nic := fleet.NIC{VNI: 1, MAC: clientsMAC, IP: netip.MustParseAddr("100.64.1.1")}
	spec := fleet.Spec{Name: "client", Tenant: "t", NIC: nic, Hypervisor: fleet.External}
	s.must(s.ledger.Create(s.t.Context(), fleet.VM{Spec: spec, Host: "r2h0", Sequence: 1, Incarnation: s.fleet.Incarnation()}))
}

// beginMove begins a move of a, long after every VM was created, and holds it in mid-copy.
func (s *stage) beginMove() (to string, release func()) {
	time.Sleep(time.Minute)
	s.sent = 1
	release = s.hold()
	s.submit(&ferryv1.Order{Id: "j", Move: []string{"a"}, To: "r1", Deadline: durationpb.New(time.Hour)})
	s.awaitOpen("a")
	time.Sleep(time.Second / 2)
	return s.record("a").Move.To, release
}

// The destination may have been cut off from the reflectors, and not know that yet.
func TestADestinationIsGivenJustTheVMsThatItMayLack(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		to, release := s.beginMove()
		s.createClient()
		time.Sleep(3 * time.Second)
		release()
		s.expect("j", ferryv1.Committed)
		s.with(func() {
			if got := slices.Compact(s.learned[to]); !slices.Equal(got, []fleet.MAC{clientsMAC}) {
				t.Errorf("%s was given the routes of %v, want only the new client's", to, got)
			}
		})
	})
}

func TestAVMGoesToAHostThatTheControllerCannotReachOnlyIfItsTenantHasNotGrown(t *testing.T) {
	for name, grows := range map[string]bool{"as it was": false, "grown": true} {
		t.Run(name, func(t *testing.T) {
			onStage(t, fourInR0(), func(t *testing.T, s *stage) {
				to, release := s.beginMove()
				s.with(func() { s.deaf = to })
				if grows {
					s.createClient()
				}
				time.Sleep(3 * time.Second)
				release()
				s.expect("j", ferryv1.Committed)
				if host := s.record("a").Host; (host != to) != grows {
					t.Errorf("a was bound for %s, and runs on %s", to, host)
				}
			})
		})
	}
}
