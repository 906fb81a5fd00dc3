# Bug 169: a dry run passes domains that cannot start, and one of them holds up the others

**State:** fixed. Both hosts look up everything that either definition takes from its host, and the destination must be no worse than the source.
A failure that cannot change rules out one host for one VM, and is not repeated.

## How it showed

Two independent reviews found these, all with a dry run that passed.

| The domain had | What happened |
| --- | --- |
| an MTU of 9000, where the destination's bridge had 1500 | It moved. |
| a persistent definition with an ISO that the destination lacked | It moved, and could not boot again. |
| a vCPU pinned to the same core as a domain on the destination | It moved, and the two shared the core. |
| VNC on the source's own address, or a console's log in a missing directory | Every attempt failed, until the deadline. Each failure backed the path off, and so aborted other VMs' moves. |
| an option ROM of another size (bug 171) | The same, and the reason given was "broken pipe". |
| `virsh autostart --once` | The flag was dropped. |

The dry run knew only the names of the live definition's bridges and networks, its CPU and its disks. The move itself checked even less.

## What is checked

`vm/libvirt/reception.go` makes the same checks for a dry run and for a move. They are of three kinds.

**What the host must have** (`dependencies.go`, `surroundings.go`). One function lists a definition's dependencies, and one looks a dependency up. The source sends what it found.
The destination is refused only for what the source has, and it lacks or has in a worse form. Without that rule, a persistent definition that names a long-deleted ISO would hold up a drain, although the move makes nothing worse.
The destination lists the dependencies itself, from definitions that it has vetted, so a source cannot use the list to ask about other files.

**What must be free** (`claims.go`): pinned CPUs, fixed ports, TAPs' names, vsock addresses and huge pages. A dry run also checks the domains that it plans for one host against each other.
Two moves can pass that check at the same moment, so each looks again once its QEMU has started, and the later one yields.

Not every overlap of CPUs is a collision: OpenStack confines all its unpinned guests to one pool. So a set counts as a vCPU's own only if it has at most two CPUs, the threads of a core.
Operators who stack pinned domains on purpose add `shared-cpus` to `domains-may-use`. Letting two domains share a core because they had shared it on the source was considered. Once the first has moved, nothing shows that they had.
Ferry does not yet choose other cores for a domain.

**What is rewritten** (`addresses.go`). A console that listens on an address of the source gets the destination's that plays the same part: the agent's own, or else one in the same subnet, or else one on the interface of the same name.
If there is none, the host is refused. Falling back to the agent's address, or to all addresses, could open a console to a network that its operator had kept it from.

Two more general checks were only considered.

- **Starting the domain paused** would find everything. But a dry run would then take the memory and run the operator's hooks, and it could not try the persistent definition.
- **`domxml-to-native`** has libvirt build QEMU's command line. It looks at no file and no bridge, and it runs much of the daemon's start-up code with parts of a domain missing. The host's capabilities list the device models too, and only need reading.

## A failure that cannot change

No list is complete, so the move must cope with the rest. A destination marks such a failure with `fleet.Incompatible`. The job then bars that host for that VM, and touches nothing that other VMs go by.
It gives the VM up as soon as no host is left, or once five hosts have been sent its memory in vain.

A wrong mark would end a drain that could have finished, so the mark is given narrowly.

- A failed check gets it unless libvirt has gone, the storage has failed, or an earlier copy is still ending.
- A host on which libvirt has never run gets it. Without that, an overloaded audit offered a domain to the same few such hosts over thirty times.
- libvirt's own failure to start QEMU has no code that says whether it can pass. It gets the mark if it happens three times in a row, half a second apart.
- A failure to load gets it if QEMU says "load of migration failed" for any reason but an I/O error, which is what a cut stream gives.

**A wrong guess.** We expected libvirt's `Finish` to quote QEMU. libvirt 9.0 said only "domain is no longer running", and the test's drain started over a hundred QEMUs in seven minutes.
The keeper now reads QEMU's last lines in the domain's log. The source sees a broken pipe before the destination knows why, so it asks, and waits up to 3 s. The guest runs meanwhile.

## What it costs, and what is left

- A bridge with a smaller MTU than the source's is refused even if the guest uses the smaller one, unless its `<mtu>` says so. Ferry cannot see inside the guest.
- Definitions of over 40 KiB are checked only by the move.
- The size of QEMU's default ROMs, and the verdict of an operator's hook, show only in the move.
- No lab has huge pages, a second NUMA node or network filters. A unit test covers how those are listed, and no lab test how they are looked up.

**Tests.** `TestTheDryRunChecksWhatBothDefinitionsTakeFromTheHost`, `TestTheDryRunChecksLibvirtsOwnNetworksAndSecrets`,
`TestAConsoleOnTheSourcesOwnAddressGetsTheDestinations`, `TestNoDomainIsPinnedToAnothersCPU`,
`TestADomainThatCannotStartOrLoadIsTriedOnceAndHoldsNoOtherUp`, `TestEachAutostartFlagFollowsItsDomain`, `TestAnIncompatibleHostIsTriedOnceAndCountsAgainstOneVM`, `TestAVMThatNoHostLoadsIsNotCopiedToEveryHost`,
and those of `vm/libvirt/reception_test.go`.

## Bugs 261 and 262: what the first list missed

An independent review moved 29 kinds of domain, and found five differences that the dry run and the move passed. Both now refuse them.

| The destination had | Harm |
| --- | --- |
| An old `managedsave` file of the domain (262) | The next `virsh start` there restored old memory over a newer disk. |
| A bridge whose uplink was down | The guest was cut off. |
| A network of the same name with another subnet | The guest lost its gateway. |
| A secret with no value | The move aborted, or the next boot failed. libvirt does not say whether a private secret has one. |
| No backing file for a disk of the next boot | That boot failed. |

Ferry does not delete the saved memory itself, since the file may be another domain's of the same name.
