# Bug 966: a replaced router is unreachable until guests' ARP entries expire

Fixed. An independent review of clients found it.

**How it showed.** A router was deleted, and another got its address with a new MAC. It announced itself three times, and a guest went on sending to the old MAC for 20 to 50 s.

**Cause.** The forwarder dropped every ARP request for the sender's own address.

**Fix.** An announcement is flooded, as one for a virtual IP always was. A probe is still dropped. So is an announcement within 30 s of a move: QEMU asks for several, they change nothing, and each would cost a copy for every VM of the tenant.

**Cost.** One broadcast for each announcement, within the VM's limit.

**Test.** `TestAVMsAnnouncementReachesItsTenant`, which failed without the fix, and passed 20 runs under load.
One row of `TestAVMCannotBreakIn` required the drop, and now has a probe.
