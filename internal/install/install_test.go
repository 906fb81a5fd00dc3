package install

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/pki"
)

// at reads "1,2" as 10.0.0.1 and 10.0.0.2.
func at(list string) (addrs []netip.Addr) {
	for n := range strings.SplitSeq(list, ",") {
		addrs = append(addrs, netip.MustParseAddr("10.0.0."+n))
	}
	return addrs
}

func TestClustersThatCannotRun(t *testing.T) {
	tests := []struct {
		cluster Cluster
		want    string
	}{
		{Cluster{at("1,2"), at("1"), at("1")}, "1, 3 or 5 members"},
		{Cluster{at("1,2,1"), at("1"), at("1")}, "each store needs an IPv4 address of its own"},
		{Cluster{at("1"), nil, at("1")}, "each controller needs"},
		{Cluster{at("1"), at("1"), at("1,2,3")}, "in pairs"},
	}
	for _, test := range tests {
		if err := test.cluster.Check(); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%v: got %v, want %q", test.cluster, err, test.want)
		}
	}
}

func TestInitGivesTheAuthorityOnlyToControllers(t *testing.T) {
	dir, cluster := filepath.Join(t.TempDir(), "cluster"), Cluster{at("1,2,3"), at("1"), at("1,2")}
	machines, err := cluster.Init(dir, "admin")
	if err != nil {
		t.Fatal(err)
	}
	ports := map[netip.AddrPort]bool{}
	for addr, roles := range machines {
		for _, role := range roles {
			home := filepath.Join(dir, addr.String())
			if _, err := pki.LoadAuthority(CertsDir(home, role)); (err == nil) != (role == pki.Controller) {
				t.Errorf("the %s at %s: %v", role, addr, err)
			}
			config, err := ReadDaemon(ConfigFile(home, role))
			if err != nil {
				t.Error(err)
			}
			ports[netip.AddrPortFrom(config.Addr, config.MetricsPort)] = true
		}
	}
	if len(ports) != 6 {
		t.Errorf("six daemons share %v", ports)
	}
	if _, err := cluster.Init(dir, "admin"); err == nil {
		t.Error("a second init overwrote the keys")
	}
}

func TestHostsAreSharedAmongPairsOfReflectors(t *testing.T) {
	cluster, hosts := Cluster{Reflectors: at("1,2,3,4")}, map[string]int{}
	for i := range 1000 {
		hosts[daemon.Addrs(cluster.pairFor(fmt.Sprint("r0h", i))).String()]++
	}
	if hosts["10.0.0.1,10.0.0.2"] < 450 || hosts["10.0.0.3,10.0.0.4"] < 450 {
		t.Errorf("got %v", hosts)
	}
}
