package test

import (
	"strings"
	"testing"
)

// Each kind of domain lays its memory out in another way, or adds a section to QEMU's stream.
func TestEveryKindOfDomainDrainsAndReturns(t *testing.T) {
	const (
		memory   = ">32</memory>"
		twoNodes = `<maxMemory slots='4' unit='MiB'>512</maxMemory><vcpu>2</vcpu>
			<cpu><numa><cell id='0' cpus='0' memory='32' unit='MiB'/><cell id='1' cpus='1' memory='32' unit='MiB'/></numa></cpu>`
		noBalloon = "<memballoon model='none'/>"
	)
	backedBy := func(backing string) []string {
		return []string{memory, memory + "<memoryBacking>" + backing + "</memoryBacking>"}
	}
	kinds := []struct {
		name, devices string
		edits         []string
	}{
		{"q35", `<channel type='unix'><target type='virtio' name='org.qemu.guest_agent.0'/></channel><sound model='ich9'/>`,
			[]string{"machine='pc'", "machine='q35'", "<rom enabled='no'/>", "", "<os>", "<genid/><os>"}},
		{"odd-size", "", []string{memory, ">37</memory>"}},
		{"numa", "", []string{memory, ">64</memory>" + twoNodes}},
		{"dimm", `<memory model='dimm'><target><size unit='MiB'>32</size><node>0</node></target></memory>`,
			[]string{memory, ">96</memory>" + twoNodes}},
		{"virtio-mem", `<memory model='virtio-mem'><target><size unit='MiB'>64</size><node>0</node>
			<block unit='MiB'>2</block><requested unit='MiB'>0</requested></target></memory>`, []string{memory, ">128</memory>" + twoNodes}},
		{"memfd", "", backedBy("<source type='memfd'/><access mode='shared'/>")},
		{"shared-file", "", backedBy("<source type='file'/><access mode='shared'/>")},
		{"private-file", "", backedBy("<source type='file'/>")},
		{"preallocated", "", backedBy("<allocation mode='immediate'/><nosharepages/>")},
		{"balloon", "", []string{noBalloon, "<memballoon model='virtio' freePageReporting='on'><stats period='1'/></memballoon>"}},
		{"video-as-large", `<video><model type='vga' vram='65536'/></video>`, []string{memory, ">64</memory>"}},
	}
	l, here, there := newLibvirtLab(t)
	for _, kind := range kinds {
		here.adoptNamed(kind.name, kind.devices, kind.edits...)
	}
	allRunOn := func(h *libvirtHost) {
		for _, kind := range kinds {
			if ticks := h.awaitTicks(kind.name); strings.Trim(ticks, "A") != "" {
				t.Errorf("on %s, %s reads %q from its disk", h.name, kind.name, ticks)
			}
		}
	}
	l.ferry("drain", here.name, "--deadline", "6m")
	allRunOn(there)
	l.ferry("undrain", here.name, "--return", "--deadline", "6m")
	allRunOn(here)
}
