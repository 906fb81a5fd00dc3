package endpoint

import (
	"net/netip"
	"testing"

	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

type rightsInEffect []location.Right

func (in *rightsInEffect) SetRights(rights []location.Right) error { *in = rights; return nil }
func (in *rightsInEffect) AddRights(rights []location.Right) error {
	*in = append(*in, rights...)
	return nil
}

func TestTheControllersRightsHoldOnlyUntilAReflectorKnowsBetter(t *testing.T) {
	var in rightsInEffect
	addr := netip.MustParseAddr("10.0.0.1")
	e := must.Get(New(Config{Addr: addr, Rights: &in}, noInstaller{}))
	holder := []location.Right{{Key: location.Key{VNI: 7}, Addr: netip.MustParseAddr("100.64.0.100")}}
	for _, step := range []struct {
		story       string
		incarnation string
		revision    int64
		rights      []location.Right // only the controller's list has any
		want        int
	}{
		{"a reflector's list", "x", 1, nil, 0},
		{"a new holder", "x", 2, holder, 1},
		{"its right is revoked", "x", 3, nil, 0},
		{"a late call", "x", 2, holder, 0},
		{"a call from before a restore", "w", 9, holder, 0},
	} {
		list := location.RightList{Incarnation: step.incarnation, Revision: step.revision, Rights: step.rights}
		if step.rights == nil {
			must.Do(t, e.granted.take(addr, list))
		} else {
			must.Do(t, e.LearnRights(list))
		}
		if len(in) != step.want {
			t.Errorf("%s: %d rights are in effect, want %d", step.story, len(in), step.want)
		}
	}
}
