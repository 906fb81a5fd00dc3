package format

import (
	"crypto/fips140"

	"golang.org/x/sys/cpu"
)

// Records has a source encrypt a channel with package records, once the greetings have ended.
const Records Feature = "records"

// VectorCodecs lets a source compress with package squeeze. A host without AVX-512 could decode
// that, but S2 and zstd cost it less.
const VectorCodecs Feature = "vector-codecs"

// ofThisHost lists the features that not every host takes.
func ofThisHost() (f Format) {
	if !fips140.Enforced() { // which allows counted nonces only to TLS itself
		f = append(f, Records)
	}
	if x := &cpu.X86; x.HasAVX512F && x.HasAVX512BW && x.HasAVX512VBMI && x.HasAVX512VBMI2 && x.HasBMI1 && x.HasBMI2 && x.HasPOPCNT {
		f = append(f, VectorCodecs)
	}
	return f
}
