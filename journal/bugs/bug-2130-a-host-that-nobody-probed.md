# Bug 2130: `--fenced` covers a host that nobody has probed

**State:** fixed.

**Found by.** Reading, after [bug 1040](bug-1040-silent-during-the-probes.md).

**How it showed.** A command named many VMs. One's host answered during the probes. Its agent then died, it was declared down, and the command took its VM from a kernel that still ran.

**Cause.** The proof was made once, and passed on as a flag that spoke of every host that was down.

**Fix.** The leader notes which silence of which host a probe has covered. A boot, a resume or a deletion that relies on `--fenced` probes any host of its VM whose present silence is not covered. It does that after it has looked at the hosts, so no host falls silent in between.

Passing a list of hosts along would have refused the VM of a host that really has died meanwhile.

Two other words of an operator were left as they are. Requiring `host fence --manual` where there is no fence agent would only be the same word under another name. Probing for a plain `host down`, or for a deletion on such a host, would refuse the repair of a fleet whose revoked host still answers, and every documented use of `host down` for a dead agent.

**Cost.** Another probe, only in that case.

**Test.** `TestAFenceCoversNoHostThatNobodyHasProbed`.
