package fencing

import (
	"context"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 1561.
func TestAFenceHoldsUpOnlyTheReopeningsOfItsOwnPlaces(t *testing.T) {
	var places Places
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	mustWait := func(purpose Purpose, names ...string) bool {
		release, err := places.Hold(impatient, purpose, names)
		if err == nil {
			release()
		}
		return err != nil
	}

	endFence := must.Get(places.Hold(t.Context(), ToFence, []string{"r0h0", "r0"}))
	if !mustWait(ToReopen, "r0h0") || !mustWait(ToReopen, "r1", "r0") {
		t.Error("a host is reopened during its fence")
	}
	if mustWait(ToReopen, "r0h1", "r1") || mustWait(ToFence, "r0h1", "r0") {
		t.Error("a fence holds up other hosts")
	}

	reopening := make(chan func())
	go func() { reopening <- must.Get(places.Hold(t.Context(), ToReopen, []string{"r0"})) }()
	endFence()
	endReopening := <-reopening
	if !mustWait(ToFence, "r0h0", "r0") {
		t.Error("a host is fenced while it is being reopened")
	}
	endReopening()
	if len(places.holders) > 0 {
		t.Error("still held:", places.holders)
	}
}
