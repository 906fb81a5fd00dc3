package source

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// This file knows the two changes that a host makes to a paused guest's memory, and that the guest does not need.

// differsHarmlessly reports whether each page is what was sent, but for such a change.
func (r *relayer) differsHarmlessly(ctx context.Context) (bool, error) {
	r.checking.Lock()
	defer r.checking.Unlock()
	if ctx.Err() != nil { // so the relayer may be closed
		return false, ctx.Err()
	}
	changed, err := r.pages.Changed(ctx, r.whole, false)
	if err != nil || len(changed) == 0 { // then nothing explains the digest
		return false, err
	}
	data := make([]byte, fleet.PageSize)
	for index := range memory.PagesOf(changed) {
		wasSent := func(data []byte) bool { return r.pages.WasSent(index, data) }
		if err := r.memory.ReadPage(index, data); err != nil || !isHarmless(r.memory.Layout, data, wasSent) {
			return false, errors.Join(err, ctx.Err())
		}
	}
	return true, ctx.Err()
}

// isHarmless takes a page that is not what was sent.
func isHarmless(layout domain.Layout, page []byte, wasSent func([]byte) bool) bool {
	// QEMU logs no write when a balloon frees a page, and the guest expects nothing of what such a page holds.
	if layout.Balloon && isZeros(page) {
		return true
	}
	return !layout.Emulated && differsByPreemption(page, wasSent)
}

func isZeros(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }

// KVM's record of a vCPU's steal time is aligned to its size. It has the time, a version that is odd during an
// update, flags that are always zero, the flag "preempted", and padding.
const (
	stealRecordSize                          = 64
	stealVersion, stealFlags, stealPreempted = 8, 12, 16

	// mostPreemptedInPage bounds the search, which tries each subset. Linux guests have one record in a page.
	mostPreemptedInPage = 8
)

// differsByPreemption reports whether a page is what was sent, but for the flags of vCPUs that have been preempted since.
//
// Before Linux 6.11, KVM sets that flag even if the thread is preempted while QEMU saves the vCPU, after its last
// look at the dirty log. The flag is a hint for spinlocks, and KVM clears it when the vCPU next runs.
func differsByPreemption(page []byte, wasSent func([]byte) bool) bool {
	page = slices.Clone(page)
	var flags []*byte
	for record := range slices.Chunk(page, stealRecordSize) {
		version := binary.LittleEndian.Uint32(record[stealVersion:])
		isRecord := version != 0 && version%2 == 0 && isZeros(record[stealFlags:stealPreempted]) && isZeros(record[stealPreempted+1:])
		if isRecord && record[stealPreempted] == 1 {
			flags = append(flags, &record[stealPreempted])
		}
	}
	if len(flags) > mostPreemptedInPage {
		return false
	}
	for setBefore := range 1<<len(flags) - 1 {
		for i, flag := range flags {
			*flag = byte(setBefore >> i & 1)
		}
		if wasSent(page) {
			return true
		}
	}
	return false
}
