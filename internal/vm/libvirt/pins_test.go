package libvirt

import (
	"testing"

	"github.com/tallowmere/ferry/internal/vm/libvirt/pinning"
)

// Bug 559. The first vCPU has CPU 0, which is taken.
func TestAVCPUKeepsClearOfItsDomainsOtherThreads(t *testing.T) {
	var host []pinning.CPU
	for id := range 5 {
		host = append(host, pinning.CPU{ID: id, Core: id})
	}
	for _, other := range []string{"<vcpupin vcpu='1' cpuset='2-4'/>", "<emulatorpin cpuset='2-4'/>", "<emulatorpin cpuset='4'/><iothreadpin iothread='1' cpuset='2,3'/>"} {
		offer := Offer{Persistent: "<domain><vcpu>2</vcpu><cputune><vcpupin vcpu='0' cpuset='0'/>" + other + "</cputune></domain>"}
		if choice, _ := offer.chooseAmong(host[1:], host, host[:1]); choice.CPUs[0] != 1 {
			t.Errorf("beside %s, the choice is %v, want CPU 1", other, choice.CPUs)
		}
		if _, found := offer.chooseAmong(host[2:], host, host[:1]); !found {
			t.Errorf("beside %s, a host with no other CPU is refused", other)
		}
	}
}
