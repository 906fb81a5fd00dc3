package keyed

import "github.com/tallowmere/ferry/internal/move/gcm"

// chainVAES is Hasher.chainPortably for all MaxBegun messages.
//
//go:noescape
func chainVAES(roundKeys *gcm.RoundKeys, blocks *macBlocks)
