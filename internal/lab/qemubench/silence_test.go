package qemubench

import (
	"strings"
	"testing"
)

func TestARefusalIsAMissAndFerryMeetsItsBestRival(t *testing.T) {
	var results []Result
	add := func(contender string, libvirt bool, silences ...float64) {
		for _, silence := range silences {
			r := Result{Case: "c", Contender: contender, Libvirt: libvirt, Rival: contender != "ferry", Guests: 1, Moved: 1, Silences: []float64{silence}}
			if silence == 0 {
				r.Moved = 0
			}
			results = append(results, r)
		}
	}
	add("ferry", true, 10, 0, 15)
	add("slow", true, 60, 60, 60)
	add("fast", true, 20, 30, 40)
	add("stuck", true, 1, 0, 0)
	add("qemu", false, 5, 5, 5)
	table := SilenceTable(results)
	if got := strings.Join(strings.Fields(strings.Split(table, "\n")[1]), " "); got != "c ferry 2/3 15.0 miss 0 0.50" {
		t.Error(table)
	}
}
