package fleet

import (
	"slices"
	"strings"
)

// A place is a rack, a host, or several hosts whose names are joined: r0h0+r0h1. Such a name needs no
// record to explain it, so a hold that has it still says what it closes after the store is wiped.

// placeJoint is in no rack's or host's name.
const placeJoint = "+"

// MostJoined bounds a name that is copied into the record of each of its hosts.
const MostJoined = 64

// PlaceOf names the place that is just these hosts.
func PlaceOf(hosts ...string) string { return strings.Join(hosts, placeJoint) }

// IsJoined reports whether a place is the names of several hosts.
func IsJoined(place string) bool { return strings.Contains(place, placeJoint) }

// Parts replaces each joined place by its hosts.
func Parts(places ...string) (parts []string) {
	for _, place := range places {
		parts = slices.AppendSeq(parts, strings.SplitSeq(place, placeJoint))
	}
	return parts
}

// Lists reports whether a place names the host itself, alone or with others.
func Lists(place, host string) bool {
	if len(place) <= len(host) {
		return place == host
	}
	for part := range strings.SplitSeq(place, placeJoint) {
		if part == host {
			return true
		}
	}
	return false
}

// Headroom is the memory that stays free if the host may be filled only to a share. Zero stands for all of it.
func (h *Host) Headroom(maxFill float64) Bytes {
	if maxFill == 0 {
		return 0
	}
	return Bytes((1 - maxFill) * float64(h.Memory))
}
