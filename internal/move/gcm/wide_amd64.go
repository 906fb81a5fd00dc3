package gcm

import "golang.org/x/sys/cpu"

var cpuHasWide = cpu.X86.HasAES && cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL &&
	cpu.X86.HasAVX512VAES && cpu.X86.HasAVX512VPCLMULQDQ

//go:noescape
func expandKey(roundKeys *[11]block, key *[KeySize]byte)

//go:noescape
func encryptAndHash(w *wide, out, in, hashed *chunk, chunks int)
