package endpoint

import (
	"errors"
	"net/netip"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

type noInstaller struct{}

func (noInstaller) Install(location.Route) error      { return nil }
func (noInstaller) Routes() ([]location.Route, error) { return nil, errors.ErrUnsupported }

func TestALateDatagramBringsBackNoForgottenRoute(t *testing.T) {
	nic, host := fleet.NIC{VNI: 7, MAC: fleet.MAC{2, 0, 0, 0, 0, 1}}, netip.MustParseAddr("10.0.0.2")
	e := must.Get(New(Config{Addr: netip.MustParseAddr("10.0.0.1")}, noInstaller{}))
	tombstone := location.Tombstone(nic, 2)
	must.Do(t, errors.Join(e.Learn(tombstone), e.forget(tombstone)))
	for _, sequence := range []uint32{1, 3} {
		e.hearBypassed(evpn.AppendRoutes(nil, []location.Route{location.At(nic, host, sequence)}, netip.Addr{}))
		if _, held := e.Highest(tombstone.Key); held != (sequence > tombstone.Sequence) {
			t.Errorf("the table has taken the route at sequence %d: %v", sequence, held)
		}
	}
}
