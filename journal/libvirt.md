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

So a domain's frames wait in its own TAP. A stopped QEMU reads exactly one more from each queue, which is the frame that the trial lost. The keeper notes the frames of each queue during the move,
and feeds the TAP decoys at the pause, so that QEMU is sure to have read one. The last frame that no longer waits is then the swallowed one, and is sent after the guest (`vm/domain/tap`).
The first design kept one history for all queues, and would have sent a frame twice whenever a queue was idle.

This costs a copy of every frame to the guest while the move lasts. And a pause that is called off can lose the swallowed frame, since libvirt resumes the guest before the keeper can look.

## Who pauses

The streamer allows QEMU a downtime of 1 ms until the passes have stopped shrinking and the move has its turn (`precopy.DowntimeRule`). An idle guest converges before that. So a domain
is not copied beside another VM of its spread group, and is never copied ahead.
