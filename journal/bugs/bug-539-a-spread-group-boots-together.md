# Bug 539: a restarted spread group is down all at once

Fixed. An independent review of maintenance found it.

**How it showed.** A drain restarted two Linux guests of one spread group. Neither answered for over 6 s.

**Cause.** A restart counted as over once QEMU had started.

**Fix.** An agent reports a guest as booting until one of its QEMU's TAPs has had a frame from it, or QEMU is a minute old. It reads both from `/proc`, so that covers domains on other networks, and outlasts the agent and the leader. No VM of a spread group is restarted until 5 s after that, whatever has booted the other.

Making the restart itself last until then was considered. The last VM of a drain would then have held up an empty rack.

**Cost.** A spread group's restarts take one boot each. A guest that sends through no TAP, as with a device passed through, holds up the next for 65 s. Estimates do not count that, so a short deadline can leave a VM unrestarted.

**What is left.** A frame is no proof that a guest's services run, and firmware that boots from the network sends one early. An agent of 8d6a4501 reports no boot.

No rule on the host can close that gap. Two guests can send the same frames while one serves and the other replays a log for an hour, so any fixed wait is wrong for one of them. It takes a readiness check that the tenant defines, which would be a new feature.
No independent review has judged this argument.

**Tests.** `TestNoVMIsRestartedWhileAnotherOfItsSpreadGroupIsBooting` and `TestAGuestIsBootingUntilAWhileAfterItsFirstFrame`.
