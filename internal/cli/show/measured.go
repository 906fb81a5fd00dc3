package show

import (
	"fmt"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// measuredRates says which rates a plan's estimate goes by, if those are not the configured ones.
func measuredRates(p *ferryv1.Plan) string {
	if len(p.Measured) == 0 {
		return "the rates that the last moves reached"
	}
	slowest := p.Measured[0]
	text := fmt.Sprintf("the %s that %s carried for job %s", fleet.Rate(slowest.Rate).Bits(), slowest.Link(), slowest.Job)
	if len(p.Measured) > 1 {
		text += " and the rates of other slow links"
	}
	return text
}
