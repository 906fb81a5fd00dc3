# Bug 1208: a name lookup lies inside the pause

**Narrowed.** An independent review of other products' reports found it.

**How it showed.** With the destination's name only in a DNS that took 1.5 s, a guest with a `max_silence` of 1 s was silent for 1.9 s. With a dead DNS it was 10.6 s. Both drains exited 0.

**Cause.** libvirt's Finish begins by making a migration cookie, which holds the host's full name. It looks that up unless the name has a dot. Finish comes after the commit, so nothing can call it off.

**Options.**

| Option | Why not |
| --- | --- |
| Resume the guest at QEMU's monitor, and call Finish afterwards | libvirtd holds the only monitor, and takes the guest's leases in Finish. |
| Call Finish before the commit, with the guest paused | That ends the job, which is what keeps `virsh resume` from making a second copy. |
| Edit `/etc/hosts` | It is the operator's file, and it decides the name that the host's other programs use. |

**Fix.** The destination times `virConnectGetHostname`, which makes the same lookup, in the dry run, at the offer, and each second while QEMU loads. It takes the best of up to five tries,
less the time of a call that looks nothing up. It refuses only if that is over 40% of the VM's `max_silence`, and says to add the name to `/etc/hosts`.

**What is left.** A name server that fails in the last seconds before the commit. The check uses the VM's own `max_silence`, since a destination does not hear of an order's `--max-silence`.

**Test.** `TestADestinationThatWaitsForItsNameServerIsRefused`.
