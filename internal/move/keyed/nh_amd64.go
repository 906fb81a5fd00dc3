package keyed

import (
	"golang.org/x/sys/cpu"

	"github.com/tallowmere/ferry/internal/fleet"
)

// wideStep is how many bytes one turn of sumAVX512's loop takes.
const wideStep = 128

// sum gives the same value on every CPU, so the hosts of a move need not agree on how to compute it.
func (k *nhKey) sum(value *nhValue, data []byte) {
	if cpu.X86.HasAVX512F && len(data)%wideStep == 0 && len(data) <= fleet.PageSize {
		sumAVX512(k, value, data)
	} else {
		k.sumPortably(value, data)
	}
}

//go:noescape
func sumAVX512(key *nhKey, value *nhValue, data []byte)
