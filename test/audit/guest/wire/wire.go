// Package wire has the formats that the audit and its Linux guests share.
package wire

import "encoding/binary"

const (
	// CounterPort takes the same requests as a stand-in does.
	CounterPort = 7777
	// EchoPort takes an Echo in JSON, and returns it with a Status. Over TCP it returns any bytes.
	EchoPort = 7778
	// ForgedAddress is in the tenants' subnet, and belongs to no VM. Guests try to send from it.
	ForgedAddress = "10.1.200.200"
)

// An Echo is a datagram that a guest sends back.
type Echo struct {
	Tenant string // the sender's
	ID     int
	Status Status `json:",omitzero"`
}

// A Status is what a guest says of itself.
type Status struct {
	VM        string
	Lease     string // the latest from DHCP
	Leases    int    // how many it has had since it booted
	Complaint string `json:",omitzero"`
}

// A guest's disk is a log of sectors, which ends at the first empty one.
const (
	DiskSize   = 256 << 20
	SectorSize = 512
	MostIDs    = SectorSize/8 - 2
)

// A Sector records some requests, each of which added one to the counter.
type Sector struct {
	Before uint64 // the counter
	IDs    []uint64
}

// Encode returns a whole sector.
func (s Sector) Encode() []byte {
	sector := make([]byte, SectorSize)
	for i, word := range append([]uint64{s.Before, uint64(len(s.IDs))}, s.IDs...) {
		binary.BigEndian.PutUint64(sector[8*i:], word)
	}
	return sector
}

// Decode reads a whole sector.
func Decode(sector []byte) Sector {
	s := Sector{Before: binary.BigEndian.Uint64(sector)}
	for i := range min(binary.BigEndian.Uint64(sector[8:]), MostIDs) {
		s.IDs = append(s.IDs, binary.BigEndian.Uint64(sector[16+8*i:]))
	}
	return s
}
