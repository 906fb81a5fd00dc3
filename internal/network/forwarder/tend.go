package forwarder

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/tallowmere/ferry/internal/system/wait"
)

// Tend puts back what others remove from the kernel, and removes what has lost its owner, until ctx ends.
func (f *Forwarder) Tend(ctx context.Context, log *slog.Logger) {
	var arrivals map[uint32]time.Time
	f.becomeFit()
	for wait.For(ctx, tendInterval) {
		var err error
		arrivals, err = f.distrustLastHosts(arrivals, time.Now())
		if err := errors.Join(err, f.mend()); err != nil {
			log.Warn("cannot keep the forwarder in order", "error", err)
		}
	}
}

func (f *Forwarder) mend() error {
	f.becomeFit()
	return errors.Join(f.CheckTunnel(), f.keepOwnTAPs(), f.keepFirewall(), f.keepChecksumLink(), f.forgetVanishedPorts(), f.forgetOvertakenPushes())
}

// distrustLastHosts ends, after lastHostTrust, what Expect has allowed a VM's source. It takes and returns
// when each port was first seen to deliver, by interface index.
func (f *Forwarder) distrustLastHosts(arrivals map[uint32]time.Time, now time.Time) (map[uint32]time.Time, error) {
	still := map[uint32]time.Time{}
	var expired []uint32
	err := each(f.kernel.CameFrom, func(ifindex, _ uint32) {
		var guest kernelGuest
		var port kernelPort
		if f.kernel.Guests.Lookup(ifindex, &guest) != nil || f.kernel.Ports.Lookup(guest.Key, &port) != nil || port.OnlyFrom != 0 {
			return
		}
		switch arrived, seen := arrivals[ifindex]; {
		case !seen:
			still[ifindex] = now
		case now.Sub(arrived) < lastHostTrust:
			still[ifindex] = arrived
		default:
			expired = append(expired, ifindex)
		}
	})
	for _, ifindex := range expired {
		err = errors.Join(err, remove(f.kernel.CameFrom, ifindex))
	}
	return still, err
}
