package plan

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/knownbug"
)

func TestAStoppedVMStartsOnASoundHostIfItsOwnIsOnProbation(t *testing.T) {
	bug := knownbug.Expect(t, 542, `^the VM starts on "home"`)
	defer bug.End()
	site := Fleet{
		"home":  {Host: fleet.Host{Name: "home", Memory: 8 * fleet.GiB}, Health: Failing},
		"sound": {Host: fleet.Host{Name: "sound", Memory: 8 * fleet.GiB}},
	}.Site()
	if got, blocker := site.Place(Boot{VM: fleet.Spec{Name: "db", Memory: fleet.GiB}, Home: "home"}); got != "sound" {
		bug.Errorf("the VM starts on %q, and its blocker is %v", got, blocker)
	}
}
