package plan

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Bug 1215.
func TestAnExclusionHidesNoObstacleOfTheOtherHosts(t *testing.T) {
	hosts := Fleet{}
	for _, name := range []string{"here", "excluded", "unfit"} {
		hosts[name] = &Host{Host: fleet.Host{Name: name, Rack: "r0", Memory: fleet.GiB, Link: fleet.Gbit}}
	}
	m := &Transfer{Job: &Job{}, VM: fleet.Spec{Name: "db", Memory: fleet.MiB}, From: "here", Barred: map[string]string{"excluded": Excluded, "unfit": "no bridge br7"}}
	blockers := Place(hosts, []*Transfer{m})
	if len(blockers) != 1 || blockers[0].Detail != "unfit: no bridge br7" || !strings.Contains(blockers[0].Cure, "--exclude") {
		t.Errorf("the blockers are %+v", blockers)
	}
}
