# Bug 970: broadcasts to a stopped VM fire an alert

Fixed. An independent review found it.

**How it showed.** A subnet's broadcasts reached a stopped VM's host, which counted them as `not_here`. `FerryFramesDropped` fired on that reason.

**Cause, fix and cost.** Those of [bug 911](bug-911-an-alert-for-a-stopped-vm.md).

**Test.** None: no test runs Prometheus.
