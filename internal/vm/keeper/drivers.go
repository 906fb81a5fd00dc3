package keeper

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// DeviceTime is about how long SaveDevices and LoadDevices take together.
func DeviceTime(spec fleet.Spec) time.Duration { return Costs(spec).Devices }

// WarmUp is about how long a VM that has just arrived runs before it answers.
func WarmUp(spec fleet.Spec) time.Duration { return Costs(spec).WarmUp }

// CatchesUp reports whether a VM may make up for a stall. A stand-in never does.
func CatchesUp(spec fleet.Spec) bool { return spec.Hypervisor == fleet.QEMU }
