package source

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/domain"
)

// Bug 1221.
func TestOnlyAPreemptedFlagOrABalloonExcusesAPage(t *testing.T) {
	sent := make([]byte, fleet.PageSize)
	sent[0] = 9
	for _, record := range []int{128, 192, 256} {
		sent[record], sent[record+stealVersion] = 77, 4
	}
	sent[256+stealPreempted] = 1
	kvm := domain.Layout{}
	for _, test := range []struct {
		name     string
		layout   domain.Layout
		writes   map[int]byte
		harmless bool
	}{
		{"one vCPU is preempted", kvm, map[int]byte{128 + 16: 1}, true},
		{"two are", kvm, map[int]byte{128 + 16: 1, 192 + 16: 1}, true},
		{"there is no KVM", domain.Layout{Emulated: true}, map[int]byte{128 + 16: 1}, false},
		{"another byte differs too", kvm, map[int]byte{128 + 16: 1, 4000: 1}, false},
		{"the time differs too", kvm, map[int]byte{128 + 16: 1, 128: 78}, false},
		{"a flush of the TLB is asked for", kvm, map[int]byte{128 + 16: 3}, false},
		{"the flag is cleared", kvm, map[int]byte{256 + 16: 0}, false},
		{"the byte is in no record", kvm, map[int]byte{512 + 16: 1}, false},
	} {
		page := slices.Clone(sent)
		for at, value := range test.writes {
			page[at] = value
		}
		if got := isHarmless(test.layout, page, func(data []byte) bool { return bytes.Equal(data, sent) }); got != test.harmless {
			t.Errorf("%s: harmless is %v", test.name, got)
		}
	}
	for _, balloon := range []bool{false, true} {
		if got := isHarmless(domain.Layout{Balloon: balloon}, make([]byte, fleet.PageSize), func([]byte) bool { return false }); got != balloon {
			t.Errorf("a page has become zeros, the balloon is %v, and harmless is %v", balloon, got)
		}
	}
}
