# Bug 102: a restore across a rotation voids the hosts' permits

**State:** fixed.

**How it showed.** An independent review restored a backup from before a rotation of the authority. That undid a later stop and policy. A wipe afterwards lost every VM's record, since the store refused each host's claim.

**Cause.** A rotation changes only the signature of a permit. A host took the backup's record for one with another permit, so it did not put its stop back, and it then copied the void signature over its own.

**Fix.** When the store has begun again, a host first offers its own signatures for the same permit (`handover.Countersigned`), whether the VM runs, is stopped or is lost. The store takes them only if a later authority has made them,
so a host cannot undo a rotation. The leader does not sign void permits again: it could not tell them from forged ones, and a wipe could come first.

**What it leaves.** A record whose host never reports keeps its void permit until the VM is started. The controllers put such a VM back ([bug 16](bug-16-wiped-stopped-vms.md)).

**Cost.** The store takes a new kind of write from hosts, and an older store refuses it, so upgrade the store before such a restore. It is one more write for each VM, after such a restore only.
If the store begins again in the middle of a rotation, it refuses one write for each VM whose host has yet to read the new signature.

**Tests.** `TestAHostKeepsItsSignaturesOverThoseOfABackupFromBeforeARotation`, `TestAHostMayReplaceASignatureOnlyByALaterAuthoritys`, and on real processes the end of `TestTheAuthorityIsRotatedWhileVMsMove`.

An independent review reran the case, and mixed the steps of rotations at random with restores, wipes and the loss of hosts. No record, stop or policy was lost.
