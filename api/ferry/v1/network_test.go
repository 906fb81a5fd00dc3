package ferryv1

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
)

func TestNetworksAreChecked(t *testing.T) {
	for fields, complaint := range map[string]string{
		`"subnet": "10.1.0.0/24", "subnet6": "fd00:1::/64", "dns": ["10.1.0.53", "fd00:1::53"], "mtu": 9000`: "",

		`"subnet": "10.1.0.0"`:                               "not an IPv4 subnet",
		`"subnet": "fd00:1::/64"`:                            "not an IPv4 subnet",
		`"subnet": "10.1.0.5/24"`:                            "the subnet is 10.1.0.0/24",
		`"subnet": "10.1.0.0/30"`:                            "too large or too small",
		`"subnet": "224.0.0.0/24"`:                           "guests cannot use",
		`"subnet": "10.1.0.0/24", "subnet6": "fe80::/64"`:    "guests cannot use",
		`"subnet": "10.1.0.0/24", "gateway": "10.2.0.1"`:     "not an address in",
		`"subnet": "10.1.0.0/24", "gateway": "10.1.0.254"`:   "DHCP server",
		`"subnet": "10.1.0.0/24", "gateway6": "fd00:1::1"`:   "needs an IPv6 subnet",
		`"subnet": "10.1.0.0/24", "mtu": 576`:                "from 1280 to 9000",
		`"subnet": "10.1.0.0/24", "dns": ["ns.example.com"]`: "not a unicast IP address",
	} {
		request := &CreateNetworkRequest{}
		if err := protojson.Unmarshal([]byte(`{"name": "acme", `+fields+`}`), request); err != nil {
			t.Fatal(err)
		}
		if _, err := request.Fleet(); (err == nil) != (complaint == "") || err != nil && !strings.Contains(err.Error(), complaint) {
			t.Errorf("%s: got %v, want %q", fields, err, complaint)
		}
	}
}
