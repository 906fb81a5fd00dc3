# Bug 1024: a wrong route's drops do not page

**Fixed, on hosts without a stopped VM.** An independent review of [the fix of bug 911](bug-911-an-alert-for-a-stopped-vm.md) found it.

**Cause.** A stopped VM keeps its route, so its host counts frames for it as `not_here`. To end that false page, `FerryFramesDropped` had left the reason out altogether.

**Fix.** Agents export `ferry_agent_vms_stopped`. The alert counts `not_here` again on a host that has had no stopped VM for five minutes.

**What stays.** On a host that has a stopped VM, a wrong route still does not page. Telling the two apart there needs a new table in the forwarder, which was not tried.

**Test.** A case in `deploy/alerts_test.yaml`, which failed without the fix.
