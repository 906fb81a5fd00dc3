# A good verdict needs a report

`safe`, `aborted`, "undamaged" and "never ran" each need a positive report. Without one, Ferry says that it does not know.

## The problem

An independent review sorted the open bugs by cause. Seven had the same one: Ferry took the lack of bad news for good news.

| Verdict | It rested on | It now needs | Bug |
| --- | --- | --- | --- |
| `aborted` | the source not yet being known to be silent | a poll of the source at the job's end | [1081](bugs/bug-1081-aborted-for-a-dead-vm.md) |
| a drain is accepted | no objection to a disk that nobody had described | the source's description, if it comes within 10 s | [805](bugs/bug-805-refused-while-an-agent-restarts.md) |
| undamaged | no mark | the check's result; until then the VM is `unchecked` | [218](bugs/bug-218-a-damaged-vm-moves-on.md) |
| never ran | an old phase in libvirt's file | libvirt's answer, or the kernel's word that the call was not read | [814](bugs/bug-814-a-guest-goes-back-after-it-has-run.md) |
| `safe` | no domain of libvirt's | a search of the host's processes | [164](bugs/bug-164-a-setting-hides-domains.md) |
| no control machine here | its address matching nothing | its own description, in the ledger | [851](bugs/bug-851-a-control-machine-that-is-no-host.md), [781](bugs/bug-781-a-domain-that-runs-the-store.md) |

## Options that were only considered

| Option | Why not |
| --- | --- |
| Poll the sources before a cancellation takes effect | A dead source would delay the cancellation by a second. |
| Refuse to move an unchecked VM | Its check can never report once its old host is off, so sound VMs would block drains. |
| Make `unchecked` a state | Scripts and Ferry's own rules ask whether a VM is `running`, which it is. |
| Search the processes at every poll | Reading every process's descriptors each second is waste on a host that is open or has VMs. |
| Have the leader ask the control daemons | It does not know the standby's address, and a dead daemon could not answer. |
| Refuse every adoption while a daemon has published nothing | That would refuse ordinary work during each upgrade. |

## The test

The simulation plays five stories in which something bad happens. It drops each report of the move's two hosts in turn, once alone and once with all of the sender's later reports: about 500 runs.
Each story also runs without the harm, and must then give the good verdict. The reflectors' confirmations are not dropped there; the rule `safe` covers hosts that are cut off from them.

**A wrong guess.** The first fix took a move's final report for the source's word. The test failed 11 of its runs: a source also aborts a move because its VM has crashed.
Three runs still failed while that report counted for a source that fell silent afterwards. Only a poll counts now.

## Estimates

A link's measured rate was forgotten after 30 s, so a dry run said 10 s of a drain that had just failed to finish in two minutes. The leader now keeps the mean of each link's last spell of moves for a day.
The plan does not use it, since a mended link would then bring overrides and refusals. The planned moves are only played again at those rates, and the estimate takes that time if it is a fifth longer.
A new leader remembers nothing, and schedules do not use it. `TestAnEstimateRemembersASlowLinkUntilMovesFindItFast` covers it.
