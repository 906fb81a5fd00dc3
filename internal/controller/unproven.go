package controller

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/fleet"
)

// checkRunsNowhereElse must pass before a VM is booted afresh, and before its record gets a new
// permit to run, which no host with an older one can overrule. A restored record does not show
// where its VM has been started or moved since, and a host that is declared down may only be cut off.
func (c *Controller) checkRunsNowhereElse(ctx context.Context, vm fleet.VM, fenced bool) error {
	switch other, mayRun := c.fleet.MayAlsoRun(vm); {
	case mayRun && !other.Down:
		return errorf(connect.CodeFailedPrecondition, "the store has been restored, and %s may run on a host that has not reported since, such as %s\n  try: check in `ferry host list` that every host is ready or declared down, and repeat this command", vm.Name, other.Name)
	case mayRun && !fenced:
		return errorf(connect.CodeFailedPrecondition, "the store has been restored, and %s may run on %s, which is declared down and has not reported since\n  try: confirm that every host that is declared down is powered off, and then run ferry vm start %[1]s --fenced", vm.Name, other.Name)
	}
	switch addr, err := c.fleet.FindForgottenHost(ctx, vm); {
	case err != nil && ctx.Err() == nil:
		return errorf(connect.CodeFailedPrecondition, "the store has been restored, and Ferry cannot tell whether it has forgotten a host on which %s runs: %v\n  try: check in `ferry host list` that every host is ready or declared down, and repeat this command", vm.Name, err)
	case addr != "":
		return errorf(connect.CodeFailedPrecondition, "the store has been restored and has forgotten the host at %s, on which %s may run\n  try: start that host's agent; or if it is powered off, ferry host add NAME --addr %[1]s, and ferry host down NAME; then repeat this command", addr, vm.Name)
	}
	return ctx.Err() // a search that was cut short proves nothing
}
