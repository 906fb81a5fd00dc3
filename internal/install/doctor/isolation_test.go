package doctor

import (
	"net/netip"
	"os"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/namespace"
)

func TestSharedStorageNeedsNodevAndNosymfollow(t *testing.T) {
	for options, lacking := range map[string]string{"rw": "with nodev,nosymfollow", "rw nodev": "with nosymfollow", "nosymfollow nodev": ""} {
		mount := &procfs.MountInfo{Options: map[string]string{}}
		for option := range strings.FieldsSeq(options) {
			mount.Options[option] = ""
		}
		if got := finding("", "", checkMountIsGuarded(mount)); got.Warning != (lacking != "") || !strings.HasSuffix(got.Detail, lacking) {
			t.Errorf("a mount with %s gives %+v", options, got)
		}
	}
}

func TestABridgeNeedsAStrictSourceFilter(t *testing.T) {
	must.Do(t, namespace.Fresh(func() error {
		must.Work(netlink.LinkAdd(&netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: "docker0"}}))
		for settings, isStrict := range map[string]bool{"00": false, "01": true, "10": true, "12": false, "21": false} {
			for i, name := range []string{"all", "docker0"} {
				must.Work(os.WriteFile("/proc/sys/net/ipv4/conf/"+name+"/rp_filter", []byte{settings[i]}, 0))
			}
			if err := checkBridgesFilter(netip.MustParseAddr("192.0.2.1")); (err == nil) != isStrict {
				t.Errorf("with rp_filter %c for all and %c for the bridge: %v", settings[0], settings[1], err)
			}
		}
		return nil
	}))
}
