//go:build !amd64

package gcm

const cpuHasWide = false

func expandKey(*[11]block, *[KeySize]byte) { panic("gcm: no assembly for this CPU") }

func encryptAndHash(*wide, *chunk, *chunk, *chunk, int) { panic("gcm: no assembly for this CPU") }
