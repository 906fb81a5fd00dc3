// Package push encodes routes that a host's kernel takes without its agent.
//
// Each route has a tag under a key that only that host and the controllers have. So any other host can
// carry it, and none can forge it. The route's sequence defeats a replay. forwarder/push.h reads the routes.
package push

import (
	"encoding/binary"
	"slices"

	"github.com/dchest/siphash"

	"github.com/tallowmere/ferry/internal/network/location"
)

// routesPerPayload fits into the smallest MTU that Ferry allows. It is MOST_PUSHED in push.h.
const routesPerPayload = 36

// A Key is one host's.
type Key [16]byte

// Encode returns the payloads of the frames that carry the routes. None of those may be a tombstone.
func Encode(key Key, routes []location.Route) (payloads [][]byte) {
	order := binary.LittleEndian // as the programs are built
	for some := range slices.Chunk(routes, routesPerPayload) {
		var payload []byte
		for _, r := range some {
			start := len(payload)
			payload = append(append(order.AppendUint32(payload, r.VNI), r.MAC[:]...), 0, 0)
			payload = order.AppendUint32(order.AppendUint32(payload, binary.BigEndian.Uint32(r.Host.AsSlice())), r.Sequence)
			payload = append(payload, 0, 0, 0, 0) // up to three words
			payload = order.AppendUint64(payload, siphash.Hash(order.Uint64(key[:]), order.Uint64(key[8:]), payload[start:]))
		}
		payloads = append(payloads, payload)
	}
	return payloads
}
