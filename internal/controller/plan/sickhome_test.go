package plan

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Bug 542.
func TestAStoppedVMStartsOnASoundHostIfItsOwnIsOnProbation(t *testing.T) {
	for name, test := range map[string]struct {
		other Health
		boot  Boot
		want  string
	}{
		"a sound host has room":     {Sound, Boot{}, "other"},
		"the other is no better":    {Failing, Boot{}, "home"},
		"its disk is local":         {Sound, Boot{Only: []string{"home"}}, "home"},
		"the operator names it":     {Sound, Boot{Within: "home"}, "home"},
		"it is only being rebooted": {Sound, Boot{ClingsToHome: true}, "home"},
	} {
		site := Fleet{
			"home":  {Host: fleet.Host{Name: "home", Memory: 8 * fleet.GiB}, Health: Failing},
			"other": {Host: fleet.Host{Name: "other", Memory: 16 * fleet.GiB}, Health: test.other},
		}.Site()
		test.boot.VM, test.boot.Home = fleet.Spec{Name: "db", Memory: fleet.GiB}, "home"
		if got, blocker := site.Place(test.boot); got != test.want {
			t.Errorf("%s: the VM starts on %q, and its blocker is %v", name, got, blocker)
		}
	}
}
