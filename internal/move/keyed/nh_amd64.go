package keyed

import (
	"unsafe"

	"golang.org/x/sys/cpu"

	"github.com/tallowmere/ferry/internal/fleet"
)

// wideStep is how many bytes one turn of sumAVX512's loop takes.
const wideStep = 128

// sum gives the same value on every CPU, so the hosts of a move need not agree on how to compute it.
func (k *nhKey) sum(value *nhValue, data []byte) {
	if isWide(data) {
		sumAVX512(k, value, data, nil)
	} else {
		k.sumPortably(value, data)
	}
}

// copyAndSum loads each byte once if it can.
func (k *nhKey) copyAndSum(value *nhValue, into, data []byte) {
	if isWide(data) {
		sumAVX512(k, value, data, unsafe.SliceData(into[:len(data)]))
	} else {
		k.sumPortably(value, into[:copy(into, data)])
	}
}

func isWide(data []byte) bool {
	return cpu.X86.HasAVX512F && len(data)%wideStep == 0 && len(data) <= fleet.PageSize
}

// sumAVX512 also stores the data at copied, unless that is nil.
//
//go:noescape
func sumAVX512(key *nhKey, value *nhValue, data []byte, copied *byte)
