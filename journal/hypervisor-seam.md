# The seam for hypervisors

A keeper knows a kind of VM only as a `Backend`, and one VM only as a `Driver`. Only one part of a driver, `Transfer`, depends on who copies the memory.

**The problem.** The keeper asked for the kind of VM in four functions. It also made the guest's memory, registered it, and sent signals to the
hypervisor's process. All of that assumes a hypervisor that is the keeper's child and maps a file of Ferry's. A libvirt domain is neither.

| Part | What it is for | What a driver for libvirt should need |
| --- | --- | --- |
| `Backend` | Admit a spec, estimate the hypervisor's share of the silence, start a copy | One more row in `keeper/backends.go` |
| `Execution` | Pause and resume for the gate; stall for the throttle | `Suspend` and `Resume`. `Pause` must stay true when libvirtd restarts. |
| `Lifetime` | Kill, and learn that the copy has ended | A descriptor that it makes readable on libvirt's event |
| `Transfer` | The memory and the device state | An alternative to this part: QEMU's stream |

The stream was not added, since nothing would use it yet. When it is, the keeper's greeting changes too, because it carries the memory's descriptors.
The last column is a plan, and has not been tried.

Stand-ins used to skip `SaveDevices`, to spare the pause a call. They now make it, as real guests do, beside their last pages. Empty device state is not
loaded, whatever kind of VM it is from. The other difference was [in the throttle](one-throttle.md).

**An old keeper must stay movable.** The first request that was added afterwards, to prepare a pause, was refused by older keepers, with the advice to move
the VM. That was the very move that had failed. So a new request needs an answer to "what if the keeper is too old?" that does not fail the move.
