# A review of the relay, the cipher and local disks

An independent review attacked memory, disks, packets, keepers and domains as their code was merged. It found nine bugs, of which one lost packets and one could corrupt a disk.
It lost no flushed write, and saw no second copy. It used three cores of a machine whose load was often over 100, and no KVM, so it judged no milliseconds.

## What it found

Each was reproduced in a lab, and each is fixed.

| Bug | What was wrong | How it was found |
| --- | --- | --- |
| [260](bugs/bug-260-a-domain-swallows-two-frames.md) | Without vhost-net, 9 of 36 moves of a domain lost a request, with no fault. | A drain between versions had lost one. Moves on one version lost them too, which ruled the versions out. A trace of QEMU's reads then explained all of 16 moves. |
| [261](bugs/bug-261-a-dry-run-passes-unusable-things.md), [262](bugs/bug-262-an-old-saved-image.md) | The dry run passed an unusable destination, or one that would restore old memory. | Reading which properties the checks compared, and breaking the others. |
| [263](bugs/bug-263-a-damaged-vm-passes-the-dry-run.md) | A damaged VM passed the dry run, and its move was tried until the deadline. | A planted write, while trying the fix of bug 218. |
| [264](bugs/bug-264-a-refusal-of-a-domain-that-has-ended.md) | Restarting a domain ended its drain, which blamed the storage. | Running each of 14 `virsh` commands just as a move began. |
| [265](bugs/bug-68-busy-vm-falls-behind.md#bug-265-the-count-of-drops-began-too-early) | A move warned of lost traffic, and none was lost. | A trace of the kernel's drops showed a bridge's multicast at a new TAP. With broadcasts on that bridge, 19 of 20 moves warned. |
| [266](bugs/bug-266-a-rewound-host-passes-for-shared-storage.md), [267](bugs/bug-267-two-labels-for-one-domain.md) | A local disk was reported as moved, and had not moved or could not boot. | Rewinding a host's drive, and taking an external snapshot between two moves. |
| [268](bugs/bug-268-a-profile-from-another-host.md) | Preparing a domain hung if its agent was of 85a756e2. | Running one rack with that agent. |

## The cipher

The review read all of `move/gcm`, `move/records` and their use in `move/stream`, and found no defect in [the design](cipher.md) or its code.

| Requirement | Evidence |
| --- | --- |
| Standard AES-GCM | It matched OpenSSL, through Python's `cryptography`, on 2,604 messages of 1,000 bytes to 1 MiB. Those had every length from 1,000 to 3,199, and keys, nonces and texts of all zeros and all ones. Each ran against a guard page at either end. |
| Keys from TLS | By reading: the exporter has a label of its own, both ends require TLS 1.3, and session tickets are off. The format is agreed inside TLS, so nobody between the hosts can change it. |
| No nonce repeats | By reading: a connection has one writer, in one direction, and a record's 64-bit number is spent before it is sealed. Two concurrent writes would break that, since the writer lacks TLS's lock. Agents built with the race detector showed none, in seven attempts with a stand-in and a domain. |
| A limit for each key | By reading: both ends count lengths and tags alike. A VM of 3.2 GiB moved both ways, and was verified. |
| Tags come first | By reading: a record is opened in the reader's own buffer, is wiped if it fails, and ends the stream. The tags are compared in constant time. No byte was changed on a live channel; only the unit tests do that. |
| The self-test | It covers five endings and a forgery. A unit test fails if the assembly was switched off, so a mistake cannot hide behind the fallback. |
| FIPS mode | That VM moved between an ordinary host and one with `fips140=on`, and again with `fips140=only`. |

With `fips140=on`, Ferry still counts its own nonces, which Go's strict mode forbids. A site that must stay inside the approved services needs `fips140=only`, which keeps TLS's records.
Timing and other side channels were judged only by reading.

## What held

| Attack | Result |
| --- | --- |
| The fix of bug 260: 56 moves and 8 late pauses on both versions, at up to 9,000 requests a second | None of 724,000 requests was lost or doubled. |
| A damaged VM that moves on, while its keeper and agent are killed and its first host loses power | It was marked, and a new boot could move again. |
| Keepers and supervisors killed at random, during other faults | No VM ran twice. One move was in doubt, because its copy died between the commit and the resume. |
| Linux domains that check their own memory and two disks, with NUMA nodes, a balloon, free page reporting, UEFI and a TPM | The guest found no wrong byte in 41 relayed moves. In 13 of them, an agent, a keeper or libvirtd was killed or frozen. |
| Snapshots, resizes, plugs, saves and resets, between the relay's two jobs or while a copy waited | Each change arrived, or the domain stayed, with the true reason but for bug 264. |
| Sparse and odd-sized VMs, to and from agents of 85a756e2, under faults | All arrived identical. |
| The vector codecs: 2,445 contrived frames, and 7,335 damaged ones | Each came back, and no encoding depended on neighbouring bytes. Both decoders agreed on every damaged frame. |
| A running guest's local disk, raw or an overlay, under scattered writes and discards, with late pauses and killed keepers | The two hosts' files were identical at each of 15 commits. After a source's power cut in the pause, its own copy booted. |

## What is not explained

- **The audit failed both times that it ran,** at a load of over 120, though on no check of safety. In `TestGuests`, three moves were reported in doubt with no fault, and an agent stalled for 14 s.
  The second time, a drain of `TestStandIns` also missed its deadline. We put that down to starvation, and did not prove it.
- **An emulated guest fell seconds behind** in the labs with five VMs on three cores, and once lost 728 requests. No forwarder had dropped any, so the guest probably did.
- **Before the relay, a guest's kernel found its memory corrupt** after QEMU 10 had copied it, with two NUMA nodes and free page reporting. That happened once, and never with the relay.
- **Throttled domains did not finish** within 40 s on a link of 300 Mb/s, in four of five jobs with faults. No guest stayed stalled. With no fault, two such moves took 8 and 11 s.
- **A domain lost 17 requests in one lab with faults, and one in another.** Both are within the promise, and neither was traced.
