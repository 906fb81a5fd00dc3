package notes

import (
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Settings say how a host learns which pages hold blocks of disks. With the zero Settings it does not.
type Settings struct {
	Dir  Dir
	When When

	// ScanRate is how fast the host reads the disks of guests whose requests no probe has seen. At zero it reads none.
	ScanRate fleet.Rate
}

// DefaultScanRate is a three-hundredth of a link of 10 Gb/s, since every host of a fleet may scan at once.
const DefaultScanRate = 4 * fleet.MBps

// When says when a guest's requests are watched.
type When string

const (
	Always When = "always"

	// OnDemand is from when a controller first asks how the guest uses its memory, as for a dry run.
	OnDemand When = "on-demand"

	Never When = "never"
)

// Check says what is wrong with an operator's settings.
func (s Settings) Check() error {
	if s.When != Always && s.When != OnDemand && s.When != Never {
		return fmt.Errorf("--disk-notes is %q; use %s, %s or %s", s.When, Always, OnDemand, Never)
	}
	return nil
}
