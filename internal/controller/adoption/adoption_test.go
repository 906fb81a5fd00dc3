package adoption

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

const front, back = "52:54:00:00:00:0a", "52:54:00:00:00:0b"

func newDomain() *agentv1.Domain {
	return &agentv1.Domain{Name: "db", Uuid: "04dd7074-0fbd-48a4-a7f4-7e053d1b2c85", Memory: int64(fleet.GiB), Cpus: 2, Interfaces: []*agentv1.DomainInterface{
		{Mac: []byte{0x52, 0x54, 0, 0, 0, 0xa}, Bridge: "br0", Ips: []string{"10.1.0.5"}},
		{Mac: []byte{0x52, 0x54, 0, 0, 0, 0xb}, Bridge: "br1"},
		{Mac: []byte{0x52, 0x54, 0, 0, 0, 0xc}, Bridge: "ovs", Obstacle: "it is a port of Open vSwitch"},
	}}
}

type pairs = map[string]string

func adopt(domain *agentv1.Domain, join, ips pairs) (fleet.Spec, error) {
	w, err := Parse(&ferryv1.AdoptDomainsRequest{Join: join, Ips: ips})
	if err := cmp.Or(err, w.CheckUsed([]*agentv1.Domain{domain})); err != nil {
		return fleet.Spec{}, err
	}
	spec, joining, err := w.Draft(domain)
	if err != nil {
		return spec, err
	}
	for i := range joining {
		joining[i].VNI = uint32(1 + i)
	}
	return Attach(spec, joining, domain)
}

func TestWhichInterfacesJoin(t *testing.T) {
	tests := []struct {
		name      string
		join, ips pairs
		want      string
	}{
		{"none, unless asked", nil, nil, "and 3 bridged"},
		{"by bridge, with the address that libvirt knows", pairs{"br0": "acme"}, nil, "acme 10.1.0.5, and 2 bridged"},
		{"the operator's address outranks libvirt's", pairs{"br0": "acme"}, pairs{front: "10.1.0.6"}, "acme 10.1.0.6, and"},
		{"a MAC outranks a bridge, in any case", pairs{"br0": "acme", strings.ToUpper(front): "other"}, nil, "other 10.1.0.5"},
		{"two tenants", pairs{"br0": "acme", "br1": "store"}, pairs{back: "10.2.0.5"}, "acme 10.1.0.5, store 10.2.0.5, and 1 bridged"},
		{"no address is made up", pairs{"br1": "store"}, nil, "--ip " + back + "=ADDRESS"},
		{"a mistyped bridge", pairs{"br7": "acme"}, nil, `a bridge or network "br7"`},
		{"an address for an interface that stays", nil, pairs{back: "10.2.0.5"}, "see --join"},
		{"two addresses", pairs{"br1": "store"}, pairs{back: "10.2.0.5,10.2.0.6"}, "one address of each family"},
		{"an interface that cannot join", pairs{"ovs": "acme"}, nil, "Open vSwitch"},
		{"a tenant that is no name", pairs{"br0": "a/b"}, nil, "is not a name"},
	}
	for _, test := range tests {
		spec, err := adopt(newDomain(), test.join, test.ips)
		got := ""
		for seen := range spec.PerNIC() {
			got += fmt.Sprint(seen.Tenant, " ", seen.IP, ", ")
		}
		got += fmt.Sprint("and ", spec.Domain.Bridged, " bridged")
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, test.want) {
			t.Errorf("%s: got %q, want %q", test.name, got, test.want)
		}

		var stored fleet.Spec
		must.Do(t, json.Unmarshal(must.Get(json.Marshal(spec)), &stored))
		if stored != spec {
			t.Errorf("%s: the ledger would turn %+v into %+v", test.name, spec, stored)
		}
	}
}

func TestADomainThatHasBeenEditedAndStartedAgain(t *testing.T) {
	domain := newDomain()
	spec := must.Get(adopt(domain, pairs{"br0": "acme"}, nil))
	domain.Memory *= 2
	if now := must.Get(Refresh(spec, domain)); now.Memory != 2*fleet.GiB || now.NIC != spec.NIC {
		t.Errorf("its record has become %+v", now)
	}
	if must.Get(Parse(&ferryv1.AdoptDomainsRequest{Join: pairs{"br0": "other"}})).CheckSame(spec, domain) == nil {
		t.Error("adopting it into another tenant passes for a repetition")
	}
	domain.Interfaces = domain.Interfaces[1:]
	if _, err := Refresh(spec, domain); err == nil {
		t.Error("it keeps an interface that it has lost")
	}
}
