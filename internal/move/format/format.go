// Package format lets the two hosts of a move agree on what their channels carry.
//
// The source's offer lists the features that its agent knows, and the destination answers with
// those that it knows too. Each channel then names the same list. An agent that sends no list gets
// the empty format, which every agent knows, so any two agents can move a VM.
//
// A feature's name and meaning never change once it is released. What a feature does is left to
// the package that uses it.
package format

import "slices"

// A Feature is something that a host may send only if the other host knows it.
type Feature string

// A Format is a set of features.
type Format []Feature

// Relay has a domain's first channel begin with the layout of its memory, whose pages then travel on
// channels of their own. See package relay.
const Relay Feature = "relay"

// HugePages lets a source name the blocks of its memory that have no holes. See package pages.
const HugePages Feature = "huge-pages"

// Redirect lets a source open connections for the frames of a domain's ports, and for the state of its filters.
const Redirect Feature = "redirect"

// DevicesAhead lets a source send a domain's device state in parts, while its QEMU is still saving the rest.
const DevicesAhead Feature = "devices-ahead"

// Fill lets a source have the destination read pages from the VM's disks. See package fill.
const Fill Feature = "fill"

// Known lists the features that this program can both send and receive.
var Known = append(Format{Relay, HugePages, Redirect, DevicesAhead, Fill}, ofThisHost()...)

// Has reports whether the format includes a feature.
func (f Format) Has(feature Feature) bool { return slices.Contains(f, feature) }

// CarriesFill reports whether a channel is for a fill's orders, and not for pages. Its format is then Fill alone.
func (f Format) CarriesFill() bool { return slices.Equal(f, Format{Fill}) }

// Common returns the features that both formats have.
func (f Format) Common(other Format) (both Format) {
	for _, feature := range f {
		if other.Has(feature) {
			both = append(both, feature)
		}
	}
	return both
}

// Includes reports whether the format has every feature of another.
func (f Format) Includes(other Format) bool { return len(other.Common(f)) == len(other) }
