# What the fixes after 0.1.0 changed

Independent reviews of 0.1.0 (4cce483) found over a hundred bugs, and commit 85a756e2 fixed most of them. This entry lists what those fixes cost in
compatibility, as it stood at that commit. [Each bug's entry](README.md#bugs) gives the reason, and [the changelog](../CHANGELOG.md) has the steps for an upgrade.

## Formats, protocols, exit codes and availability

- A move to a host that is both cordoned and drained no longer goes ahead when the cordon is lifted (bug 160).
- While a VM of a spread group is in doubt and its source answers, the others do not move. A drain waits for that until its deadline (bug 154).
- There is a new event, `vm.damaged`, for which an agent's status and a copy's label have a new field. A job's outcome names the moves whose source reported no memory check (bug 153).
- The guide now says that a backup from before the upgrade can undo later changes of settings (bug 156, which is open).
- The signed list of hosts has the new field `revoked`, and every host is sent a new list after a revocation (bug 155).
- A leader numbers its requests to start and stop VMs, and an agent refuses a stop that has been overtaken (bug 145).
- A move or a drain is refused for a domain that is asleep (bug 128), or is in the new state `unplugged`, which agents report in a new field (bug 129).
- `ferry vm reboot` exits 3 for a VM that its host would not boot, which it asks with a new field (bug 150).
- For a domain that runs with an edited interface, `ferry audit` fails, and `ferry vm delete` is refused, as is `ferry vm release` if only libvirt can put the interface back (bug 151).
- `ferry vm adopt` exits 1 if it states another policy, group or IPv6 address than an adopted domain has (bug 152).
- A domain does not move for up to two minutes while its guest has yet to obey `virsh reboot` (bug 144).
- `ferry audit` and `ferry vm adopt` fail for a domain that is `unplugged`, or was renamed while it was on a tenant's network (bugs 129 and 130).
- `ferry recover --resume` exits 1, and no longer 3, if it fails after the source has accepted the recovery, as it does while libvirtd is away (bug 139).
- The census has the field `vacated` (bug 116).
- `ferry vm virtual-ip --allow` calls each of the tenant's hosts, and exits 1 if an agent that answers does not take the change (bug 123).
- A command that uses the API exits 2 if a flag is empty, except for `--after`, `--cmdline` and `--reason`. So does `ferry host add`, for a name or a rack that an agent's host could not have (bug 122).
- `ferry vm release` and `ferry vm delete` exit 1 if a domain's host could not give it its bridges back, though its record is gone (bug 120).
- An agent reports whether an unmanaged domain is kept off its bridges. After a restore, any other domain that libvirt has started again may need `ferry vm adopt` (bug 120).
- Polls and requests to start a VM carry the leader's `term`, and an agent's status has `starting` (bug 111).
- Requests to stop a VM carry the `term` too (bug 126). A host calls off its launches when the store begins again, and may vouch up to 10 s later (bug 125).
- `ferry vm create` and `ferry vm start` refuse a host that runs a stray copy of the VM's name (bug 127).
- After a wipe or a restore, a create, a start, `ferry recover --boot` or `ferry vm adopt --join` in a fleet with other EVPN speakers needs a reflector until the routes are in order. To boot a VM that no host has claimed since, one of a few hosts must also show its routes (bug 113).
- An agent's status has `refused_rack`. After a wipe or a restore, `ferry audit` exits 1 while a host names another rack than its record (bug 110).
- After a restore, hosts that are powered off must be declared down again (bug 101). `ferry vm delete` waits for a boot that is under way (bug 98).
- The first byte of a route distinguisher's address now depends on the VNI (bug 105).
- After a majority of its members have restarted, the store waits for all of them, or for `ferry store begin --without`. Members that are leaving must be started once more
  when [the members change](../docs/install.md#change-the-members). A member's data directory may hold `memo.json` and `aside-…` (bug 1).
- Each controller keeps `hosts.json` in its data directory, and the ledger has a new document, `census`. After a wipe or a restore, no name, address, disk or network is given out, no group is stopped, started, deleted or given a policy, and no silent host is removed, until every host has reported or is fenced with the new `ferry host down --fenced` (bug 4).
- A new agent answers nobody while one of Ferry's TAPs has no keeper that it can find (bug 5).
- A cordon no longer lets a host change its address. That takes the new `ferry host readdress` (bug 6).
- `ferry recover --resume` is refused for a guest with a disk, unless the storage shows that the disk is unchanged and that no other copy has it. That takes extended attributes, and a destination of this version. For a libvirt domain, it takes disks that are image files (bug 7).
- No guest boots from an image that is on record as another VM's, from NFS 3, from a mount with local locks, or on a host with `nfs.recover_lost_locks`. Agents have a new call, `InspectDisk` (bug 9).
- A command that has changed anything, or that was repeated after a lost answer, exits 1 where it exited 2 or 3, and its event is `failed`. `StopVMs` with `to_start_again` now starts the VMs too, so a reboot leaves one event (bug 10).
- A pause has one more round trip to the destination's hypervisor, and two for a stand-in. A staged copy whose keeper is stuck for 5 s at its commit or its removal is killed, and a domain's keeper is replaced (bug 11).
- A move reads its VM's memory once more before the hot passes, and sends nothing meanwhile. Hosts have a new message for a failed memory check (bug 15).
- A new disk's backing files must be in a directory `base-images`, or be linked from there. No VM boots with another VM's disk as a backing file (bug 29).
- Hosts need `nf_tables`: the agent keeps two rules in the table `inet ferry`, and puts VMs' interfaces in group 4789. Reflectors send one more type of message, with virtual IPs and third parties. A router's IPv4 redirects no longer cross hosts (bug 30).
- The store drops history by size as well as by age, and a viewer may read one of its records in a call (bug 35).
- A maintenance has the new field `excluded_places`, and its stage can go back from `safe` to `draining` or `partial` (bug 38).
- Jobs, tasks and attempts can be `unknown`, and the outcome of a job can change after its end. `ferry cancel` exits 1 if it could not stop a move, and `ferry move` waits until its deadline for hosts that do not answer (bug 39).
- After the store has begun again, a command that boots a VM waits until its route is confirmed, and exits 1 if that takes 35 s. `ferry audit` calls no route harmless. A reflector that has outlived the old store tells its endpoints so, in a new message (bug 41).
- `ferry drain` and `ferry attach` exit 4, and no longer 0, if the place is drained but not safe to power off (bug 42).
- A new leader lists a VM as `unknown` until the VM's host has answered it, which takes up to 8 s among 4,000 hosts (bug 45).
- A job is refused for a VM whose `max_silence` is not shorter than the job's window, since that VM would never be paused (bug 48).
- There is a new kind of event, `vm.reassign`. An order for a time after the year 9000, or for more VMs than one record holds (about 20,000), is refused (bug 50).
- A new emulated guest with one vCPU has an empty second socket, so a host of 0.1.0 neither boots nor receives it. Older guests keep their machine until they are created again (bug 51).
- A released copy's label holds the destination's address (bug 53).
- A host that has rebooted, or has just been upgraded, takes no VM until a reflector has sent it the whole table. One that has been cut off from the reflectors for 10 s is chosen last (bug 54).
- While a reflector is frozen, a move may wait 500 ms longer for its turn. On a link that carries fewer than 3 moves a second, a drain begins up to 2 s later, and speeds up only gradually if the link recovers (bug 56).
- A move aborts if its guest's storage cannot once in 10 s finish the requests under way within half of `max_silence` (bug 58).
- A guest that outruns its path and makes up for its stalls is no longer stalled past its policy, so its move is aborted (bug 59).
- A VM whose frames have waited for 10 ms is not stalled until it has taken them, so a move that needed more throttling than that is aborted (bug 68).
- An agent's status names the moves whose copies it has discarded. Until a destination is upgraded, a move to it from a silent source waits for its deadline (bug 73).
- Tokens that were made before the upgrade no longer work. A token for new hosts ends when any host is revoked, and an unused token with a name ends when the whole store is restarted.
- Each daemon keeps `revoked.json` beside its certificate. A revocation now raises a generation to the time in milliseconds, at least.
- The package installs a hook for libvirt, and reloads libvirtd. A domain moves only between hosts whose libvirt obeys it, and `ferry doctor` fails without it.
- A domain is refused if it is emulated (labs pass `--move-emulated-domains`), if it has checkpoints, if a backing file or a read-only image differs between the hosts, or if libvirt
  would give its image to root. For the last, set `dynamic_ownership = 0` in `qemu.conf`, restart libvirtd, and give QEMU's user the images that are not in use.
- The QEMU of a domain's paused source is stopped, so libvirt's queries of it wait until the move ends. A new agent replaces the keepers of running domains.
- A domain on a tenant's network gets frames over 4 KiB cut to the MTU, which lowers what it can receive, and a pause holds 16,384 such frames for each queue (bug 27).
- During a domain's move, its autostart flag shows as on at the source, its link there leads nowhere, and `virsh autostart --disable` waits for the move (bug 100). A domain's keeper notes one more field, `anchor` (bug 26).
- A domain that libvirt has paused has the new state `suspended`.
- A domain moves only if its files are in the destination's `guest-dirs` or libvirt's own directories, and it has only [listed devices](../docs/libvirt.md#what-a-domain-may-have). The agent's `domains-may-use` allows more.
- An abort after the destination has committed raises the VM's sequence by 2, as a recovery does (bug 57). A fresh boot of a VM whose move is still open raises it by 3.
- The ledger has a document for each reboot that is under way, and for each VM's last. `ferry vm stop` calls off a reboot that has yet to start its VM (bug 10).
- A member of the store keeps `members.json` beside its certificate. After a change of the list, even one that was a mistake, a store that begins again waits for the members of every list that one of its members has had since it last caught up.
- A member of the store keeps `last-restore.json` beside its certificate, and its report and `kept.json` name restores. The store waits for the operator if two members hold different backups, or if a restore that it never saw seems older than its last (bug 93).
- Each revocation also has a record of its own in the ledger, under `revoked/`, and the list of them all is at most 1 MiB. A full store refuses only new VMs and large writes, and may grow to 9 GiB.
- A source pauses a VM only within 3 s of an answer from the store, so moves that are under way wait out an outage of the store. `ferry revoke host` takes those 3 s longer.
- A rotation takes a pass for each role, which `ferry authority new` writes and `ferry authority trust` installs. Do not upgrade in the middle of a rotation.
- A keeper that has lost its agent at once starts a second process, `ferry-deputy`, and replaces it if it dies, until an agent connects. QEMU dials its keeper for its disk, with a smaller buffer for writes than before (bug 14).
- A keeper hands its agent a fifth file, which holds its will. Keepers of 0.1.0 have none, so their guests still die with them until they move. A console forgets its earlier output when its keeper is replaced (bug 14).
- The controller gives each move's destination the routes of its tenant's newest VMs before the pause, and calls the attempt off if that host does not answer. It also keeps hosts without a session supplied. Agents have the new call `Learn` for that.
- A tenant's 4,097th VM is refused, unless `ferry vm create` is given the new flag `--without-broadcast` and the tenant has no virtual IPs. A larger tenant is refused new virtual IPs.
- On a kernel that does not check where a checksum goes, guests' large frames are cut up before they are checked, which lowers their throughput.
- A hold before a pause is let go after half of `max_silence`, and shortens the pause that may follow it. A move aborts if its guest cannot once, in 30 s, take its waiting frames in that time. Guests that already run hold as before, until their next move has ended.
- A keeper serves its guest's disk with NBD's structured replies. Guests that already run are served as before, until their next move has ended.
- A VM's record, its permit and its copy's label now carry a signature and a serial for its policy and virtual IPs. Controllers begin to sign once every agent has been upgraded or declared down. After a restore, a VM's settings cannot be changed until its host has reported (bugs 12 and 33).
- Each agent keeps the ledger's time, and a new leader asks some for it. That takes one call, or half a second if most do not answer (bug 47).
- A new leader lets the jobs that it has taken over go on only once two hosts have answered it, or the only one that answers has borne out its clock. A job's record has the new field `by_guessed_clock` (bug 47).
- The store tells controllers its machines' uptimes, the heartbeat carries them, and a job's record has the new field `clock_corrected`. If those machines have rebooted and no two hosts answer, a job whose deadline passed while none led ends later, by at most the time that it had left (bug 47).
- Each host keeps the records of its stopped VMs in its data directory, and each controller the networks. A shutdown raises the image's attribute `user.ferry.generation`, which the record then names. To boot from a snapshot that you have rolled back to, use `ferry vm start --new-disk` (bug 16).
- Each batch of moves begins after one more write to the store, to the leader's disk and to 16 hosts' disks. If the store and the leader restart together, a VM that was moving to a host which has died waits until that host is fenced, and all moves wait while more than half of those 16 hosts are silent (bug 34).
- Each controller keeps the VMs' records in `vms.jsonl` in its data directory, about 1 kB for each. A creation waits for one more write to the leader's disk, and a deletion for that and for 16 hosts' disks. After a wipe or a restore, creations wait up to 30 s for a controller that has died meanwhile (bug 16).
- The census, the controllers' disks and the hosts' lists have the field `interim`, which names the VMs that were deleted before every host had reported (bug 16).
- The store lets a host replace the signature of a VM's permit by a later authority's (bug 102).
- Each host also keeps the records of its running VMs in its data directory, and the ledger has documents under `absent/` (bug 16). After a rotation of the authority, no agent can go back to 0.1.0 (bug 33).
- Each agent keeps a signed list of the hosts in its data directory, as `host-list`. The agents' API has `KeepHostList` and `ShowHostList`; older agents are given no list (bugs 4 and 6).
- After a wipe or a restore, a VM that may be running on a silent host is not moved until that host has reported or is fenced. `ferry move` of a name that the store may have forgotten exits 3, and not 2. A boot from a restored record raises the sequence by 64,002. The agents' API has `Sequences` (bugs 4, 34 and 80).
- Once the ledger has 100,000 tombstones, the leader drops those that every reflector and host has had, and new VMs then begin above their sequences. The ledger has a new record, `floor`, and BGP sessions a new message. From then on, an older controller can create no VM.
- A domain with a network disk, one of libvirt's secrets, or an image that is neither raw nor a qcow2 file moves only if the destination's `domains-may-use` [lists that](../docs/libvirt.md#what-a-domain-may-have).
- A libvirtd that restarts on a move's destination before the commit now always aborts that attempt.
- The package links its hook as `/etc/libvirt/hooks/daemon.d/ferry`. If you have edited the hook, take the new one and edit it again: until then, the doctor fails and no domain moves. A tenant's domain that libvirt boots has no network until the agent has taken it back.
- Reflectors also send routes that TCP holds up in sealed datagrams, to the UDP port of their knocks. Below three moves a second, VMs are handed over one at a time. A drain whose reflectors all time out begins its handovers 2 s later.
- An offer says how much memory its VM uses, and a destination refuses it unless that and 256 MiB are free (bug 14).
- A VM whose memory can be read within half of its `max_silence` pauses for that much longer, and may be paused up to six more times on a busy host. With the default policy, that is one that has touched less than about 250 MiB. With a generous one, a large VM on a quiet host can pause for seconds (bug 15).
- The forecast of a guest that has a warm-up is 2 ms longer, and its pause is called off once the warm-up would no longer fit (bug 58).
- A new disk is refused while only a silent host could have the qcow2 image of a VM that does not run. `InspectDisk` has the field `only_read` (bug 9).
- An agent's status says whether a move has paused a copy.
- After the store has restarted, the first create waits for every host if more than half of the 16 hosts that hear of each creation are silent (bug 4).
- `ferry lab soak` plays one round for every six cores, and not four.
- A list in a call of the API has at most 131,072 entries. A viewer's request has at most 512 KiB, and a viewer has 32 lists or dry runs made at once.
- `ferry store restore` ends every open token (bug 28). A viewer can no longer watch the store directly, and a controller serves eight requests to join at once (bug 35).
- After `ferry store begin --without` a member that holds a restored backup, that member stays out until you restore again or empty its data directory (bug 134).
- An agent's status has the new field `link_mtu` (bug 135).
- While a running VM has its address, a drain or a return leaves a stopped VM on its host, and `ferry vm stop` refuses a lost VM from a backup (bug 143).
- After a wipe or a restore, `ferry host remove` refuses a host whose VMs the leader has yet to put back (bug 149).

## Upgrading a build from before 0.1.0

- The systemd units now come with the package, and run `/usr/bin/ferry`. On each machine, disable the old units, remove `/etc/ferry/*.service` and
  `/usr/local/bin/ferry`, install the package, and enable the new units.
- Upgrade the control machines before the hosts; the guide used to say the opposite. Create and start no guest until its host is upgraded: an earlier
  agent would boot it with another NIC than its record describes, and it could not move.
- If `ferry version` shows a protocol below 4, old and new daemons refuse each other. VMs keep running, but cannot move until both sides are upgraded.
- A guest with a disk that was started before Ferry could prove which disk it has must be restarted once. Its move is refused, and the refusal says so.
