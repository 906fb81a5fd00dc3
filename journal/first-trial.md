# A first trial from the guides

This was a trial by a model that had not seen the project. It read only the README, `docs/`, the example scenarios and `ferry help`.
It finished four tasks in the lab, and the guides now have the steps that it had to guess.

The trial used 81962065, on a few cores of a heavily loaded machine, with at most eight hosts and eight VMs. The tasks ran without client load, and no timing was judged.

| Task | Result |
| --- | --- |
| Plan, prepare, drain, check, power off and return a rack of domains | Worked as written. |
| A rollout of stand-ins, with a pause and one host that stayed off | Ended `partial`, with that host cordoned. The runbook's steps finished it. |
| A dying host, a dead one, and one that died during its drain | Every VM ran again. Ferry refused `evacuate --fenced` for a host that answered. |
| Move a guest and a domain with local disks | Both moved, and the guest's return reused its spare. |

Most deliberate slips, such as a wrong name, a missing unit or reason, or a return to a rack without power, got a message that said what to do.

## What went wrong

| Finding | Outcome |
| --- | --- |
| `ferry status` called a rollout's rebooting rack `safe`, while `ferry host check` said that it was not. | The table now says `rollout`. `--json` still says `safe`. |
| After a mistyped `--run`, no guide said how to correct it, and every hint repeated the wrong command. | The runbook and two hints are mended. `status` and `resume` still repeat it. |
| `ferry status` advised `host down` for a dead host, which boots nothing, and omitted a repaired host that was still declared down. | Both fixed. |
| For a stopped VM with a local disk, `move` advised `vm start --at`, which refused and named no other way. | The guides say to drain the host. |
| For two domains, `--dry-run` estimated 3.7 s, but `--prepare --dry-run` said 233 ms unprepared and 1.5 s prepared. | Not changed. |
| A pause of 252 ms, against a `max_silence` of 250 ms, was reported without a warning. | Not changed. |
| `ferry explain` does not know a rollout's name. | Not changed. |
| No guide said what pausing or cancelling does to a rollout's racks, or how a dying host returns to service. | Added. |
| No guide shows how to run `virsh` on a lab's host. | Not changed. |

The fixes to the product were tried again at 30ed87a9.

## Release checks

At 6b477255, a fresh clone built as the README says, and its demo passed from another directory. The binary from the unpacked Debian package passed the demo too,
but only with `demo.yaml` copied from the checkout: that package held no scenario and no guide.
The package now holds both, and at acde29aa the demo passed with only the unpacked package.
