# Bug 1040: `--fenced` covers a host that fell silent during its probes

**Fixed.** Repeated runs of the unit tests under load found it.

**How it showed.** The test of [bug 900](bug-900-a-fence-without-a-probe.md) failed once in about 50 runs: `ferry vm start db web --fenced` booted db a second time.

**Cause.** That bug's fix refuses for a host that answers and is declared down. But the leader soon takes the mark off such a host, and the check then passed over it.
While web's host was probed, db's agent died and its host was declared down again. The flag covered that host, whose kernel nobody had probed.

**Fix.** After its probes the check looks at the hosts again, and probes those that have fallen silent, until there are none.

**What was left** is [bug 2130](bug-2130-a-host-that-nobody-probed.md).

**Cost.** Another round of probes, only in that case.

**Test.** `TestAFenceProbesAHostThatFallsSilentDuringItsProbes`, which failed without the fix.
