package agent

import (
	"context"
	"runtime/debug"
	"slices"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// releaseMemoryWhenIdle collects garbage whenever no move is under way, until ctx ends.
// The heap's ballast makes other collections rare, and would otherwise keep an idle agent large.
func releaseMemoryWhenIdle(ctx context.Context, vms *localvm.Host) {
	for wait.For(ctx, releaseMemoryEvery) {
		if !slices.ContainsFunc(vms.All(), isInMove) {
			debug.FreeOSMemory()
		}
	}
}

func isInMove(vm *localvm.Copy) bool {
	now := vm.State()
	return now.Gate == fleet.Staged || now.Leaving.ID != ""
}
