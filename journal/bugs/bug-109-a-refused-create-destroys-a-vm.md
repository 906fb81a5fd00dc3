# Bug 109: a create that is refused late destroys a running VM

**State:** fixed.

**How it showed.** An independent review created a VM on a host that reached no reflector, which refuses a boot after 10 s. Meanwhile a second command started the VM elsewhere, or deleted it and created another of its name.
When the refusal came, the first command destroyed that running VM, deleted its record, and exited 3. That happened in 6 runs of 6.

**Cause.** A refused create freed its name with an ordinary deletion, which takes whatever has the name by then.

**Fix.** It withdraws only the record that it wrote, and destroys nothing. It marks that record as stopped, has the host confirm that it holds no copy, and then deletes that very record.

At first it took the record from before the VM's disk was identified for its own, and so left that of a VM with a disk. That was found by reading, and is mended (`TestARefusedCreateOfAVMWithADiskLeavesNoRecord`).

**Cost.** One more write for a refused create. If the host cannot confirm, the record stays.

**Test.** `TestARefusedCreateDestroysNoVMThatRunsByThen`.

An independent review repeated both cases on real processes, and the running VM was left alone each time.

Another found that the record was still deleted if other commands had booted the VM and stopped it meanwhile, since a stop changes neither its sequence nor its permit. Such a record now stays
(`TestARefusedCreateDeletesNoVMThatHasRunAndStopped`). That was shown with stand-ins for the agents, and not on real processes.
