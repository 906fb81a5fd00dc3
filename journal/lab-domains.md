# Domains in the lab

A scenario can have libvirt's domains, under a private `libvirtd` on each host. The judge learns when each copy ran from QEMU's own trace, and says that it could not compare their memories.

## The problem

Real fleets run domains, but only hand-written tests did, with a guest of one boot sector and no clients. No judge saw them, the soak had none, and an operator could not rehearse with one.
The judge's evidence for `one_copy` came from Ferry's own hypervisor drivers, which a domain does not have.

## Options for the witness

| Option | Result |
| --- | --- |
| The domain's keeper writes it | Considered. The keeper is what is being judged, and it may be dead when libvirt resumes a guest. |
| libvirt's events | Considered. They have no timestamps, and stop while `libvirtd` is away. |
| A second monitor on each QEMU | Considered. The lab would have to connect before the first resume, and a busy lab could be late. |
| **QEMU's `vm_state_notify` trace** | Chosen. QEMU logs it before it starts the CPUs and after it has stopped them, so a run can only look longer than it was. `domains.yaml` passed with it on Debian 12 and 13. |

A killed QEMU logs nothing, so the lab also checks every 50 ms that each process is alive. The keeper still records its releases, as Ferry's own keepers do. The judge uses those only to limit an excuse.

## Memory

QEMU 7.2 [misses an emulated guest's writes](bugs/bug-20-emulated-domains.md). The tests already avoided that by giving their 32 MiB guests 8 KiB more, and the lab now does so for any size.
`ferry bench qemu` does not, so that its figures stay comparable.

Ferry gives no digest for a domain, so `identical_memory` is `unchecked`. To fail every such run would hide the other eight promises, and to call it `held` would be false.
The run therefore passes, and counts its `unverified_moves`. The clients' counters are still checked. A move that does come with a digest is judged like any other.

[The relay](relay.md) has since replaced both: the lab pads no domain, and a move without a digest fails the run.
