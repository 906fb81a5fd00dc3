package reflector

import (
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 1252. Without the knock, the host would wait up to a second after its cut for TCP to try again.
func TestAReflectorThatIsBehindKnocksAtAHostThatIsCutOff(t *testing.T) {
	if !inOwnNamespace(t) {
		return
	}
	f := newFabric(t, 1)
	routes := f.openMoves(1)
	for _, s := range f.servers {
		s.egress.mu.Lock()
		s.egress.window.lastQueued = time.Now().Add(time.Hour)
		s.egress.mu.Unlock()
	}
	f.sh(`nft add table ip cuts
		nft 'add chain ip cuts in { type filter hook input priority 0; }'
		nft add rule ip cuts in ip daddr %[1]s udp dport %[2]d counter
		nft add rule ip cuts in ip daddr %[1]s drop`, f.hosts[f.names[1]].Addr, fleet.RoutePort)
	f.advertise(routes[0])
	f.eventually("the host has been knocked at", func() bool {
		return regexp.MustCompile(`packets [1-9]`).Match(must.Get(exec.Command("nft", "list", "ruleset").Output()))
	})
}
