//go:build !amd64

package keyed

import "github.com/tallowmere/ferry/internal/move/gcm"

func chainVAES(*gcm.RoundKeys, *macBlocks) { panic("only amd64 has round keys") }
