# Bug 42: `ferry drain` exits 0 although the rack is not safe to power off

**State:** fixed.

**How it showed.** With one endpoint frozen, `ferry drain r0` printed "r0 is NOT safe to power off" and exited 0, so `ferry drain r0 && poweroff` dropped
the redirected packets. Also, a third-party speaker counted as confirmed once its kernel had the routes, about 50 ms before FRR installs them.

**Cause.** The exit code was chosen to mean only *drained*. A third party cannot confirm, and nothing allowed for its delay.

**Fix.** The command exits 0 only if its check says safe, and 4 if the check says no or cannot be made. A place that has filled again, or runs a domain
that Ferry does not manage, is not drained, and still gives 1. A third party is given one second after its kernel has the routes. That is twenty times
what FRR needed, but no proof: BGP has no way to ask.

**Cost.** A script sees the new exit code. In a fleet with a third party, each check takes a second longer.

**Tests.** `TestADrainThatLeavesARackUnsafeDoesNotExitWithZero`, `TestAnEndpointThatLagsBlocksThePowerOff` and `TestAThirdPartyIsGivenTimeToInstallItsRoutes`.

An independent review read the paths to each exit code, checked the changed test, and found nothing.
