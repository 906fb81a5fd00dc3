package plan

import (
	"os"

	"github.com/tallowmere/ferry/internal/fleet"
)

var linkOverbooking = func() fleet.Rate {
	if os.Getenv("FERRY_QUEUE_DESIGN") == "exact" {
		return 1
	}
	return overbooking
}()
