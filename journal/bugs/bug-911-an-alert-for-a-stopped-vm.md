# Bug 911: clients that retry a stopped VM fire an alert

Fixed. It was [a lead](../leads-on-clients-and-routes.md) of an independent review. It is known only from reading.

**Cause.** A stopped VM's route stays, so its host counts frames for it as `not_here`, on which `FerryFramesDropped` fired.

**Fix.** The alert leaves that reason out. Lost and disconnected VMs have their own alerts.

**Cost.** A wrong route's drops no longer paged, which was [bug 1024](bug-1024-a-wrong-route-does-not-page.md).

**Test.** None: no test runs Prometheus.
