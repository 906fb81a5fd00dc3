# Fencing

A controller may name one of ClusterLabs' fence agents. Every `--fenced` then needs the status `off`, and the operator's word counts only for a status that cannot be read.

## The problem

[Bug 640](bugs/bug-640-a-false-fence.md) made Ferry refuse `--fenced` while the host's kernel answers. A host that is cut off answers nobody, so one wrong flag still ran its VMs twice.
An independent review of the open bugs noted that oVirt and Pacemaker close this with the same agents.

## The options

None of these has a cost in a move, so there are no numbers. All but the chosen ones were only considered.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What cuts the power? | The standard agents. Debian 12 has 84, and they share one protocol. | IPMI and Redfish clients of Ferry's own leave out switched outlets and clouds. A watchdog would reboot the fleet whenever the control plane is down. |
| What does `--fenced` do with an agent? | It reads the status, and refuses a host that is on. | Cutting the power would turn a flag that states a fact into one that ends VMs. |
| What if the BMC is dead too? | `ferry host fence --manual` records the word once, and later commands use that record. | A second flag on each of five commands. Taking an error for "off" would undo the whole check, since a cut often takes the BMC's network too. |
| What about a fleet without an agent? | `--fenced` stays the operator's word. | Renaming the flag would break 0.2.0's runbook, and make nothing safer. |
| Where are the BMCs' passwords? | In a file on the controllers. | Hosts' labels and the ledger are open to viewers, and go into backups. |

The check is in `proof`, beside the probes that every `--fenced` already passed. The probes stay: they catch options that name another machine's switch, unless the host is also cut off.

## Traps

- **Exit code 2 means "off", and is also what `sh` and Python return for a script that they cannot read.** A wrapper with a typing mistake would have fenced every host.
  So the status `off` is followed by the action `off`, which only a working agent answers with 0. Reading the agent's output was the alternative, but the protocol does not fix its words.
- **`fence_ipmilan` ignores the plug.** With one `ip` for all hosts, every fence would hit one machine, and its status would pass for all the others'.
  The options must therefore single a host out, and no two listed hosts may have the same.
- **Agents print unknown options with their values,** and errors reach viewers through events. Ferry hides values whose names look like a password's.

## What an independent review found

- `host fence` took a host whose agent was restarting for dead, and ended its VMs. A kernel that answers now needs `--force` too.
- It checked once that a drained host was safe. An `undrain --return` while the agent ran brought VMs back, to be ended. Calls that reopen hosts now wait for the fence. Declaring the host down first was tried, but `undrain` lifts that too.
- Inside a rollout's command it was refused, because it showed no claim.

## Tests

`TestARealFenceAgentIsBelievedOnlyForTheStatusOff` and the two labs in `test/fenceagent_test.go` run Debian's `fence_redfish` against an emulated BMC on loopback. No real BMC was tried.
