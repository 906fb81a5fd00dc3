package fit

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

func TestMachinesThatFit(t *testing.T) {
	laptop, server := Resources{8 * fleet.GiB, 2, 20000}, Resources{110 * fleet.GiB, 32, 20000}
	tests := []struct {
		file    string
		machine Resources
		want    string // of the refusal
	}{
		{"demo", laptop, ""},
		{"rack-slice", server, ""},
		{"big-vm", server, ""},
		{"rack-slice", laptop, "of memory, and 8GiB is available"},
		{"big-vm", Resources{60 * fleet.GiB, 32, 20000}, "needs about 64"},
		{"full-rack", server, "of memory"},
		{"sixteen-writers", Resources{64 * fleet.GiB, 2, 20000}, "4 cores for their writes alone"},
		{"there-and-back", Resources{64 * fleet.GiB, 32, 1024}, "ulimit"},
	}
	for _, tt := range tests {
		s, err := scenario.Load("../../../scenarios/" + tt.file + ".yaml")
		if err != nil {
			t.Fatal(err)
		}
		if err := Needs(s, true).check(tt.machine); (err == nil) != (tt.want == "") || err != nil && !strings.Contains(err.Error(), tt.want) {
			t.Errorf("%s on %v: got %v, want %q", tt.file, tt.machine, err, tt.want)
		}
	}
}
