# Bug 1232: under SELinux, no domain moves

**Found by** an independent reading of Ferry against libvirt's manual and CentOS Stream's policy.

**The trial.** The emulated hosts run Debian 12, which has neither that policy nor libvirt's modular daemons. So both were built from source, by hand:
CentOS Stream 10's policy of December 2026 without its module for containers, and `virtqemud` with five other daemons of libvirt 9.0.
`virtqemud` ran as `virtqemud_t`, QEMU as `svirt_t`, and Ferry under systemd as `unconfined_service_t`. The image was on NFS.

With SELinux permissive, the hook and the door passed the doctor, and a domain was adopted and drained. The socket's label and the hook's transition were in place already.

| The policy refused | Answer |
| --- | --- |
| QEMU's connection to the keeper's socket, by reading. | The keeper labels it `svirt_socket_t`. |
| `virtqemud` running the hook, by reading. The boolean `virt_hooks_unconfined` covers only `virtnetworkd`. | The hook has a type of its own, and runs as the agent does. |
| `virtqemud` and `virtproxyd` reading their client's `/proc/PID/stat`. | Allowed. |
| `virtqemud` writing to a socket in `/run/ferry`. | Allowed. |
| `virtproxyd` and `virtnetworkd` running the daemons' hook. | Not logged any more. Only `virtqemud` needs it. |

The rules for the door and for the connection that libvirt holds come from reading.

With the module and SELinux enforcing, `virtqemud` restarted under the running domain, and `virsh` reached it through `virtproxyd` and the door. The next move began with no denial logged.
It had not reached its pause when the trial ended, on [a crowded machine](bug-1440-emulated-hosts-on-a-crowded-machine.md). So **no move has finished with SELinux enforcing.**

**What is left.** No test of the project's covers this, and RHEL itself was not tried. Nor were local disks, tenants' traffic or an evacuation under SELinux.
The door's socket has the agent's label, so any other confined client of libvirt needs a rule of its own. To copy libvirt's labels to that socket would close the class.
