package forwarder

import (
	"errors"
	"net/netip"

	"github.com/tallowmere/ferry/internal/network/push"
)

// SetPushKey makes the kernel take the routes that are pushed under that key, even while no agent runs.
func (f *Forwarder) SetPushKey(key push.Key) error {
	var old push.Key
	if f.kernel.PushKeys.Lookup(uint32(0), &old) == nil && old == key {
		return nil
	}
	return f.kernel.PushKeys.Put(uint32(0), key)
}

// Push sends another host's kernel what push.Encode has returned.
func (f *Forwarder) Push(to netip.Addr, payloads [][]byte) error {
	const pushType = "\x88\xb6" // as in push.h
	return f.sendFrames(to, pushType, payloads...)
}

// forgetOvertakenPushes removes the pushed routes with which the agent has caught up.
func (f *Forwarder) forgetOvertakenPushes() error {
	var overtaken []kernelKey6
	err := each(f.kernel.Pushed, func(key kernelKey6, pushed kernelWhereabouts) {
		var route kernelRoute
		if f.routes.Lookup(key.Key, &route) != nil || route.Sequence >= pushed.Sequence {
			overtaken = append(overtaken, key)
		}
	})
	for _, key := range overtaken {
		err = errors.Join(err, remove(f.kernel.Pushed, key))
	}
	return err
}
