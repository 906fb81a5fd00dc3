# libvirt's domains

Ferry adopts a running domain, lets QEMU copy it, and does everything else as for its own guests. It releases the source only once libvirt
has forgotten the migration's job, because until then libvirt resumes a source by itself.

## The problem

Most VMs that exist run under libvirt, with private memory, huge pages and direct disk I/O. Ferry's own engine can follow none of those, and
nobody reboots 120,000 VMs to try a mover. `virsh migrate` can move them, but knows nothing of racks, and loses every packet of the pause.

## The calls

Ferry makes the calls of libvirt's migration protocol itself, one host's from each side, so libvirt needs no remote access. A keeper makes them, and not
the agent, so that a frozen agent leaves no guest paused. The stream goes from QEMU through the agents to the other QEMU (`move/pipe`).

A trial compared the orders of the calls, with libvirt 9.0, an emulated 1 GiB guest, and a QEMU 7.2 patched so as not to corrupt it. These are medians of ten idle moves:

| Order | Pause | Silence |
| --- | --- | --- |
| `virsh migrate --live`, with a downtime of 20 ms | 27 ms | 45 ms |
| the usual order, paced | 21 ms | 41 ms |
| **`Finish` called before `Perform`, paced** | **19 ms** | **37 ms** |
| `cont` on a second monitor before `Finish` | 14 ms | 32 ms |

The last was dropped: until `Finish` has returned, a libvirtd that dies kills the running destination. Calling `Finish` early forgoes the cookie that carries the
persistent definition, so Ferry defines the domain itself, before the copy. It also rules out copying disks.

## One running copy

This is the seal of release 0.1. [Bug 18](bugs/bug-18-commands-in-a-move.md) replaced it.

The trial ran a diskless guest twice. It stopped the source's libvirtd after the transfer, and the next libvirtd resumed the source beside the destination.

| Fault | While libvirt has the job | Once it has forgotten it |
| --- | --- | --- |
| the stream is cut, or the job is aborted | the source resumes | |
| the source's libvirtd is stopped or killed, and starts again | the source may resume | it stays paused |

No flag prevents that. So the keeper closes the job's connection without the last phase, waits until libvirt shows no job, checks that the guest is still paused, and only then lets
go. We call that copy *sealed*. The exploration in `move/handover` lets libvirt resume a source at any step while it has the job. It finds two running copies without the seal, and none with it.

**Ending the sealed copy reopens the hazard.** `virsh destroy` gives the domain's files back to root, and on NFS the other copy's next write may then fail. Only the last phase of a migration
leaves them alone, and that needs a job. The first design opened one for every domain, in the belief that such a job never reaches a phase from which libvirt resumes. As far as we can tell that is wrong:
libvirt passes through that phase whenever the job's connection closes. Now:

- A domain without disks in files is destroyed. It has nothing to lose by that, and no lock to protect it.
- Any other gets the job. QEMU's locks refuse a resume, the destination has checked that both hosts see those locks, and the keeper kills QEMU on any failure.

Stopping QEMU with `SIGSTOP` first was considered. Any monitoring query that met the stopped QEMU would hold the job up until Ferry had to kill it, with the very effect on the files that the job is there to avoid.

## Frames

Ferry's own guests have [their frames held in front of the TAP](guest-tap.md) before the pause. That needs Ferry to choose the moment, and it cannot: QEMU pauses an idle guest by itself even with a downtime
limit of 1 ms, and with a limit of 0 it pauses any guest after one pass. Diverting on QEMU's stop event lost a frame in 5 of the trial's 12 moves.

So a domain's frames wait in its own TAP. A stopped QEMU reads one more from each queue, which is the frame that the trial lost. The keeper notes the frames of each queue during the move,
and feeds the TAP decoys at the pause, so that QEMU is sure to have read one. The last frame that no longer waits is then the swallowed one, and is sent after the guest (`vm/domain/tap`).
The first design kept one history for all queues, and would have sent a frame twice whenever a queue was idle.

**QEMU can swallow two.** In the first ten drains on the real hosts, 40 of 80 crossings of an interface lost one ping. The keeper's lists showed the lost request just before a swallowed decoy, and the guest
had never counted it. Our reading is that QEMU lets its main loop run in the midst of a stop, and then throws away what that has read. So it swallows one frame or two, and the frames do not show which. With vhost-net,
QEMU itself reads no frame until the stop, so the keeper now has the kernel count its reads of each queue. Sending both frames always was considered; it would deliver one twice. Without vhost-net the count says nothing, and one frame can still be lost.

All this costs a copy of every frame to the guest while the move lasts. And a pause that is called off can lose the swallowed frames, since libvirt resumes the guest before the keeper can look.

## Who pauses

The streamer allows QEMU a downtime of 1 ms until the passes have stopped shrinking and the move has its turn (`precopy.DowntimeRule`). An idle guest converges before that. So a domain
is not copied beside another VM of its spread group, and is never copied ahead.

## The stream piled up

With the default `max_silence`, the first benchmark moved nothing: all six pauses of one run ran past the watchdog's 25 ms. A new QEMU must touch each page as it loads it, so it is slower than the link, and we believe that megabytes
waited in the sockets when the source paused. With the destination's buffers limited to about 1 MiB, the next pause that we timed took 17 ms. That leaves little room on a busy host, and a late pause costs the whole copy.

## What the real hosts showed

These tests are in `test/hosts`, and run under KVM on emulated hosts. Each ran once unless it says otherwise.

| Test | Result |
| --- | --- |
| Three domains and one of Ferry's own guests, drained and brought home ten times | No byte was wrong, but 40 pings of about 65,000 to the domains were lost, so **it failed**. That was before QEMU's reads were counted. |
| The same, cut to three rounds, with the reads counted | No ping of 28,295 was lost or repeated, and no byte was wrong. |
| The same, all ten rounds, at commit 0fc7617 | It passed: every ping was answered once, and no byte was wrong. |
| libvirtd stopped, and libvirtd, the agent and the keeper killed, on each side at six phases, with and without a disk | In 92 moves the guest never ran twice, and each move ended committed. The source's run with a disk lacked the last phase. These runs do not count packets. |
| Either agent frozen in the pause | The guest ran again while the agent was still frozen, four times of four. |

The fault test has not been seen to fail: nobody has run it without the seal. No fault is aimed at the moment in which a sealed copy is ended.

## When to choose each engine

| | Ferry's own guests | libvirt's domains |
| --- | --- | --- |
| To begin | a reboot under Ferry | no reboot |
| Devices and memory | [a short list](../docs/qemu.md), shared memory, one disk and one interface | whatever QEMU can migrate |
| Memory verified | twice | no |
| Copied ahead of a drain | yes | no: all of it crosses in the window |
| Throttled if it writes too fast | yes | no: the move is refused |
| A pause that runs late | costs one more pass | costs the whole copy |
| Silence of a quiet 1 GiB emulated guest | 39 ms ([median of three](qemu.md#against-qemus-own-migration)) | 37 ms in the trial; 39 and 59 ms below |
| Time to move it | 1.5 s, on a quiet machine | 2.4 to 5.0 s, on an overloaded one |

Adopt the domains that you have: it needs no reboot, and gives them the plan, the maintenance and the network. Boot a VM under Ferry if its rack's memory cannot cross the uplink inside the window,
if it writes nearly as fast as its link, or if its memory must be verified.

**The comparison with `virsh` is not yet made.** `ferry bench qemu --only 'libvirt|virsh'` runs it, but has run only for the quiet guest, on seven cores that had other work, and without KVM:

| Contender | Moves | Guest survived | Silence of those | Requests lost by those | Seconds |
| --- | --- | --- | --- | --- | --- |
| this driver | 6 | 2 | 39 and 59 ms | 0 in the one that was recorded apart | 2.4 to 5.0 |
| `virsh`, 5 ms, auto-converge | 1 | 1 | 40 ms | 15 | 3.4 |

Four guests fell silent on arrival, and the two whose consoles we kept had panicked. We put that down to QEMU 7.2's corruption of emulated guests, which the trial saw too, and did not prove it; no guest under KVM has shown a wrong byte. So the benchmark needs a
machine with KVM. The targets, to be no more silent than `virsh` and to drain eight busy guests, are **not shown**.
