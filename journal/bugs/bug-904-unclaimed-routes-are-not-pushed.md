# Bug 904: a host that is passed over misses a route after a restart of the store

Fixed. It was [a lead](../leads-on-clients-and-routes.md) of an independent review.

**How it showed.** After a restart of the store, a host that was passed over did not get the route of a VM whose new host was silent.

**Cause.** [Pushes](bug-275-a-link-returns-without-its-agent.md) left out records that no host had claimed.

**Fix.** They now have them, since a kernel takes only a newer route.

**Test.** `TestASilentHostGetsTheRouteOfAVMWhoseHostHasBeenSilentSinceARestart` failed without the fix, and passed 20 runs under load.
