# The leads of the reviews of clients and of routes

Independent reviews left these leads. Each test below failed before its fix. They run daemons in one process, or a forwarder in a namespace. Those of bugs 904 and 906 to 909 passed 20 runs under load.

| Bug | What happened | Cause and fix | Test |
| --- | --- | --- | --- |
| 904 | After a restart of the store, a host that was passed over did not get the route of a VM whose new host was silent. | Pushes left out records that no host had claimed. They now have them, since a kernel takes only a newer route. | `TestASilentHostGetsTheRouteOfAVMWhoseHostHasBeenSilentSinceARestart` |
| 905 | A router's interface was refused once that router had given it an IPv6 address. | [The guard of uplinks](bug-537-the-uplink-becomes-a-port.md) counted advertised addresses and routes. With `--router` it no longer does. A first fix excused them for any VM, and a review had it take a host's storage network. | `TestOnlyAnInterfaceThatTheHostCanSpareBecomesAPort` |
| 906 | A webhook whose token was replaced skipped its backlog. | Its position was kept by URL. A new URL now takes over from a removed one of the same host. | `TestAWebhookKeepsItsBacklogWhenItsTokenIsReplaced` |
| 907 | `vm create` of an external VM exited 0 for another `--at`, and changed nothing. | The host was not compared. It is now, for external VMs. | `TestAnExternalVMIsNotSaidToBeCreatedOnAnotherHost` |
| 908 | Deleting eight VMs with specs of 600 KiB exited 1. | A hundred deletions shared a write, whatever their size. | `TestVMsWithLargeSpecsCanBeDeletedTogether` |
| 909 | A list exited 0 although its text could not be written. | The error was dropped. A verb now does its work, and then fails. | `TestAListThatCannotBeWrittenFails` |
| 910 | `webhook: a, b` was one URL. | A comma before `http://` or `https://` now parts two. | `TestWebhooksMayBeListedWithCommas` |
| 911 and 970 | By reading, clients that retry a stopped VM fire `FerryFramesDropped`. A later review showed that subnet broadcasts do. | Its route stays, so its host counts `not_here`. The alert leaves that reason out. Lost and disconnected VMs have their own alerts. | None: no test runs Prometheus. |

Two leads are ruled out, by reading.

- `ferry bench fabric` removes only the directory that `newBenchDir` has just made.
- `ferry events web-0` lacks `vm stop web`, because it lists the events that mention a name, as documented. The guide now says to name the group too.
