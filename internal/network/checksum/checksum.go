// Package checksum computes the checksum of IP, ICMP and UDP (RFC 1071).
package checksum

import "encoding/binary"

// Of returns the checksum of the parts, one after another. All but the last must
// have an even length.
func Of(parts ...[]byte) uint16 {
	var sum uint32
	for _, b := range parts {
		for ; len(b) >= 2; b = b[2:] {
			sum += uint32(binary.BigEndian.Uint16(b))
		}
		if len(b) == 1 {
			sum += uint32(b[0]) << 8
		}
	}
	for sum>>16 != 0 {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
