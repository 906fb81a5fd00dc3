package test

import (
	"strings"
	"testing"
)

// Bug 265. A new TAP is on its bridge until Ferry takes it out. Nobody sends to the guest.
func TestAMoveCountsNoBroadcastOfTheBridgeAsLostTraffic(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.start("db", strings.Replace(domainXML("db", diskXML(l.image("db.raw", 'A'), "raw", "vda", "")), "</interface>", "<driver queues='2'/></interface>", 1))
	l.ferry(append([]string{"vm", "adopt", "db", "--at", here.name, "--max-silence", "10s"}, onATenantsNetwork...)...)
	for _, h := range l.hosts {
		h.sh("ip address add 198.51.100.1/24 dev tenant")
		h.daemon("ping", "ping", "-q", "-b", "-i", "0.001", "-w", "120", "198.51.100.255")
	}
	for range 5 {
		if said := l.ferry("move", "db", "--to", there.name); strings.Contains(said, "lost traffic") {
			t.Error(said)
		}
		here, there = there, here
	}
}
