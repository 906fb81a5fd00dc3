package cli

import (
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

// threeMembers returns the addresses of a store, and a way to start each member, which then knows of those revocations.
func threeMembers(t *testing.T, revoked pki.Revocations) (addrs []netip.Addr, start func(i int) (configFile string)) {
	dir, authority := t.TempDir(), must.Get(pki.NewAuthority())
	addrs = []netip.Addr{storetest.Loopback(), storetest.Loopback(), storetest.Loopback()}
	var members sync.WaitGroup
	t.Cleanup(members.Wait)
	return addrs, func(i int) (configFile string) {
		name := fmt.Sprint("store", i)
		config := daemon.Config{Addr: addrs[i], Store: addrs, LogLevel: slog.LevelError, Data: filepath.Join(dir, name), Certs: filepath.Join(dir, name+"-certs")}
		must.Do(t, authority.Issue(config.Certs, pki.Store, name))
		id := must.Get(pki.Load(config.Certs))
		id.Distrust(revoked)
		must.Do(t, id.SaveRevocations(config.Certs))
		node := must.Get(daemon.Start(t.Context(), pki.Store, config))
		members.Go(func() { _ = store.Run(t.Context(), node) })
		configFile = filepath.Join(dir, name+".yaml")
		must.Do(t, os.WriteFile(configFile, fmt.Appendf(nil, "addr: %s\nstore: [%s]\ndata: %s\ncerts: %s\n", config.Addr, daemon.Addrs(addrs), config.Data, config.Certs), 0o600))
		return configFile
	}
}

func TestTheStoreBeginsWithoutAMemberOnlyIfThatIsNamed(t *testing.T) {
	t.Parallel()
	addrs, start := threeMembers(t, nil)
	config, missing := " --config "+start(0), addrs[2].String()
	expect(t, 3, "store begin --without "+missing+config, "needs 2 working members")

	start(1)
	if !eventually(time.Minute, func() bool {
		return strings.Count(ferry(t, "store status"+config).stdout, "waiting for "+missing+", whose disk") == 2
	}) {
		t.Fatalf("the members do not say for whom they wait:\n%s", ferry(t, "store status"+config).stdout)
	}
	expect(t, 3, "store begin"+config, "may be lost", "nothing was changed", "--without "+missing)
	expect(t, 3, "store begin --without "+addrs[1].String()+config, "--without "+missing)
	expect(t, 0, "store begin --without "+missing+config, "is serving", "may be lost")
	expect(t, 3, "store begin --without "+missing+config, "is serving")
}

// The revoked member runs, and answers whoever does not know better.
func TestTheStoreCanBeginWithoutARevokedMember(t *testing.T) {
	t.Parallel()
	addrs, start := threeMembers(t, pki.Revocations{"store store2": 1})
	config, revoked := " --config "+start(0), addrs[2].String()
	start(1)
	start(2)
	if !eventually(time.Minute, func() bool {
		status := ferry(t, "store status"+config).stdout
		return strings.Count(status, "waiting for "+revoked+", whose disk") == 2 && strings.Contains(status, "has been revoked")
	}) {
		t.Errorf("the status does not say why the members wait:\n%s", ferry(t, "store status"+config).stdout)
	}
	expect(t, 0, "store begin --without "+revoked+config, "is serving")
}
