# The journal

The journal records why Ferry is built as it is. Each entry covers one decision: the problem, the options with their numbers, and the guesses
that turned out wrong. An entry describes the code at the commits that it names. For the present state, read [the architecture](../docs/architecture.md)
and [the results](../docs/results.md). The [glossary](../docs/glossary.md) defines the terms.

## Start here: the key decisions

| Entry | Decision |
| --- | --- |
| [The handover](handover.md) | The two hosts pass ownership directly, and write the ledger afterwards. |
| [The gate](gate.md) | A separate process for each copy of a VM decides whether that copy may run. |
| [Dirty page tracking](dirty-tracking.md) | Asynchronous userfaultfd write-protection finds the written pages, under any hypervisor. |
| [Driving QEMU](qemu.md) | Ferry copies an unmodified QEMU's memory from outside, and QEMU carries only the devices. |
| [The relay](relay.md) | Ferry carries a domain's pages, and QEMU's stream is only their dirty log. |
| [No lost packet on the operator's own network](redirect.md) | The old TAP's frames follow a domain over a connection of its move, and the kernel keeps no state for that. |
| [Local disks](local-disks.md) | A durable label on each host says which copy of a disk is true, and the lab's drives lose unsynced writes. |
| [The schedule](schedule.md) | Moves share links according to the bandwidth that each needs to converge. |
| [Preparing a drain](preparation.md) | A preparation is a job whose moves may not finish, and its drain takes the heaviest writers last. |
| [Jobs are goals](controller.md) | The controller stores what was asked for, and works out the next step afresh each time. |
| [Where the controller's lines are](controller-size.md) | It grew by 14,000 lines, none of them dead or repeated. |
| [Rollouts](rollout.md) | One record above maintenances sends VMs to racks that are done, and grants each rack's command to one claim. |
| [Stripes](stripes.md) | A few hosts of one rack are a place, named by those hosts, and take a rack's turn in a rollout. |
| [A rollout's windows](rollout-windows.md) | Each window has a cutoff, which is every drain's deadline, and leaves time for the slowest reboot so far. |
| [The forwarder](forwarder.md) | Forwarding state lives in the kernel, and a paused VM's frames wait in its TAP device. |
| [The reflector](reflector.md) | Ferry has its own route reflector, which checks each route against the ledger. |
| [Store recovery](store-recovery.md) | A restarted member never votes with the disk that it finds. |
| [One recovery](recovery.md) | Checkpoints show whether a store is intact. If it is not, the store holds every command to the recovery. |
| [What a host may write](permits.md) | Controllers sign permits, and the store holds hosts to the handover's own steps. |
| [The judge](judge.md) | The lab records evidence from outside the agents, and judges it afterwards. |
| [The audits](audit.md) | A second set of checks shares no client, fault or judge with the lab. |
| [The bottlenecks](bottlenecks.md) | What limited a drain, one cause after another. |

## The handover and the pause

| Entry | Decision |
| --- | --- |
| [A late handover](late-handover.md) | Pauses are numbered, so that a handover that runs late costs one pause and not the whole copy. |
| [A copy outlives its attempt](spares.md) | A destination keeps the memory of an aborted move, and the next attempt sends only the pages whose hashes differ. |
| [Every pause ends](every-pause-ends.md) | A destination keeps its copy until the ledger knows of its abort, and the exploration proves that a pause can end by the link or by the store. |
| [The stop rule](stop-rule.md) | The duration of the latest passes decides when to pause, and when to throttle. |
| [One throttle for every VM](one-throttle.md) | A VM is stalled past its policy's share only on evidence that holds for any pattern of writes. |
| [VMs that write in bursts](bursts.md) | A cheap history finds a VM's rhythm, and its move waits for a quiet spell without holding the link. |
| [Starved VMs](starved-vms.md) | Catching up and checking give way to the VMs on the host. |
| [What a copy costs a running VM](tracking-faults.md) | Huge pages stay whole, faults count against `max_slowdown`, and an agent weighs as one VM throughout a move. |
| [When an agent gives way](giving-way.md) | It keeps its weight in a pause. Giving way only to busy VMs gained nothing in the lab. |
| [Large guests and generous policies](large-guests.md) | A pause scans on every core, and a generous `max_silence` does not lengthen it. |
| [Busy VMs](busy-vms.md) | A move measures its VM's port and keeps off busy guests' cores, and the lab's shapers do too. |
| [The slowest moves](slowest-moves.md) | Four causes of long pauses were removed, but the longest silences lie outside the pause. |
| [Which heuristics earn their place](heuristics.md) | Rules were taken out one at a time, and three were deleted. |

## Copying and checking memory

| Entry | Decision |
| --- | --- |
| [One engine](one-engine.md) | Memfds, domains and disks share one copy engine, and two hosts agree on its format as they meet. |
| [Huge pages](huge-pages.md) | Memory is registered for tracking only where it is being watched, and guests get huge pages if a self-test passes. |
| [Loading each byte once](load-each-byte-once.md) | A copy gets huge pages where its source has no holes, and the source reads through a mapping. |
| [The destination's digest](destination-digest.md) | The destination hashes each page where it has stored it, and aborts the move at the first difference. |
| [A network for moves](move-network.md) | Memory and disks cross a second link if both hosts have one, and the handover stays on the first. |
| [Keyed hashes](keyed-hashes.md) | Memory is hashed as in UMAC, with secret keys for each move, so that no tenant can make hashes collide. |
| [Checking memory in a pause](mapped-hash.md) | A pause hashes the whole memory in place with AVX-512, or else the most recently written pages. |
| [The cipher of a move's pages](cipher.md) | Pages travel in records of standard AES-GCM under keys from TLS, sealed by one loop of AVX-512. |
| [Which page holds which block](notes.md) | A uprobe notes every guest's disk requests all the time, and a slow scan makes up for what it has not seen. |
| [Compression and deltas](encoding.md) | Whole frames get zstd, S2 or nothing, by whether the link or the CPU is short, and every source's cores take part. |
| [A ladder of vector codecs](codecs.md) | Hosts with AVX-512 choose among four codecs of Ferry's own, by the bytes that each saves for a CPU second. |
| [Filling from the disks](filling-from-disks.md) | The source orders reads of cached blocks, the hashes judge them, and the wire takes the same list from its far end. |
| [Booking the shared storage](booking-the-storage.md) | Reads get what pages leave of the destinations' links, within a budget that is stated or follows the storage's latency. |
| [Keeping a prepared copy fresh](refreshing.md) | The least-written pages are resent as patches, within a budget, and both memories are compared meanwhile. |
| [Large VMs](large-vms.md) | A large VM gets one channel for every 2 GiB. |
| [Fast links](fast-links.md) | A fast path gets one channel for every 6 Gb/s. At 50 Gb/s, cores and the kernel's locks are the limit. |

## Ferry's own guests, and their disks

| Entry | Decision |
| --- | --- |
| [How VMs outlive their agent](outliving-the-agent.md) | Each keeper has a systemd scope, and one that is stuck holds up only its own VM. |
| [The seam for hypervisors](hypervisor-seam.md) | A keeper knows a VM only through a driver, of which one part depends on who copies the memory. |
| [How the agent is divided](agent-structure.md) | Each side of a move has its own package, and both are tested together without root. |
| [A guest's TAP](guest-tap.md) | QEMU has a TAP of its own, with vhost-net and offloads, and frames wait in front of it during a pause. |
| [A guest's pause](guest-pause.md) | QEMU sets its migration up before the pause, and each kind of guest's allowance is learnt from its moves. |
| [Stopped VMs](stopped-vms.md) | A keeper leaves a note when its guest shuts down, and the VM changes hosts only after its host has confirmed that. |
| [Disks](disks.md) | The keeper serves a guest's disk to QEMU during a move, so that no host caches it and no pause waits for it. |
| [Disks between moves](disks-between-moves.md) | QEMU uses the image directly while a VM stays put, a destination proves that it has the same disk, and a guest waits out its storage's errors. |

## libvirt's domains

| Entry | Decision |
| --- | --- |
| [libvirt's domains](libvirt.md) | QEMU copies a domain, and Ferry releases its source only once libvirt has forgotten the job. |
| [What a host has plugged and learned](plugged-and-learned.md) | A plain port and a filter's addresses follow the guest, and a manager's port needs a move hook. |
| [The move hook, and pinned vCPUs](move-hook.md) | The agent runs the operator's program, and the ledger says whether to commit or undo. |
| [What domains may use](what-domains-may-use.md) | One list in the ledger, which a host reads for each check. A dry run supposes the missing entries, and prints one command. |
| [Following a manager](adopt-all.md) | Hosts report started and deleted domains, and the controller gives the orders that an operator would. |
| [Claims](claims.md) | A host starts a domain only while it holds that domain's claim, and the hook asks at every start. |
| [The door](door.md) | A relay takes the place of libvirt's socket, and records each change before libvirt hears of it. |
| [libvirt's hook is a stub](hook-stub.md) | It runs the agent's program for Ferry's domains only, and never fails at `reconnect`. |
| [Where support for old programs ends](old-versions.md) | An unknown call is an error, and old hooks and keepers are named. |
| [The speed of a domain's move](domain-speed.md) | A move copies while libvirt starts its QEMU. QEMU's local pass is what is left. |
| [A domain's pause](domain-pause.md) | The devices are streamed, and the keeper runs the guest in the midst of libvirt's `Finish`. QEMU's own save and load are what is left. |
| [Local disks of running domains](local-disks-of-domains.md) | A dirty bitmap on the file's own node logs a domain's writes, and a hard link gives libvirt its real name. Compared with virsh. |
| [One rule for every boot of a domain](one-rule-for-boots.md) | A domain boots from the images that its QEMU wrote last, whoever starts it, or else needs `--new-disk`. |
| [Snapshots and checkpoints](snapshots-and-checkpoints.md) | libvirt's records travel with every definition, and a source hides its snapshots from libvirt for one call. |
| [Paused domains](paused-domains.md) | A paused guest moves like any other, and an invalid export makes its disks active without running it. |
| [What virsh moves, and Ferry refuses](what-virsh-moves.md) | Ferry's own proof stands in for libvirt's list of shares. Each refusal that is left has its reason. |
| [Plugged memory](plugged-memory.md) | A controller records a running domain's new size, with a new permit. |
| [Evacuating a dead host](evacuation.md) | The ledger keeps domains' definitions, and a host that has rebooted starts none until the leader confirms it. |

## Planning a drain

| Entry | Decision |
| --- | --- |
| [Forecasting a prepared drain](forecasts.md) | A sample of each VM's contents shows how fast its copy goes stale, and how well it compresses. |
| [Making room](making-room.md) | A drain moves as few other VMs as it can find, and small VMs leave the holes of large ones. Fixes bug 390. |
| [Hundreds of small VMs](small-vms.md) | Rules that helped only VMs smaller than any real one were deleted. |
| [Plain switches](plain-switches.md) | A channel's window closes as the queue on its path grows, so switches need no priorities. |
| [The control plane's delay](control-delay.md) | Wide links are given out beyond their rate by as much as grants are slow, and reflectors probe only as far as a job needs. |
| [Work follows changes](work-follows-changes.md) | A turn reviews only what has changed, one rack at a time, and plans are made outside the lock. Fixes bug 179. |
| [Rules for a noisy machine](noise-rules.md) | Each rule that a noisy test machine had prompted was taken out in turn, and four stayed out. |
| [Measured rates, and jobs that will be late](measured-rates.md) | A slow job measures a link for later estimates. A late job says so early, and can be extended. |
| [Sick hosts](sick-hosts.md) | Hosts that fail or are slow go on probation, and measured rates set the order of moves. Fixes bugs 165 and 172. |
| [Dead flows](dead-flows.md) | A connection whose path has died is replaced beneath TLS, with what the kernel still holds. |
| [Cuts that never heal](cuts.md) | A host reaches the store through a relay, and a leader yields to a standby that reaches more hosts. |
| [Labels](labels.md) | One document has the hosts' labels, and boots choose a host by the planner's rules. |
| [Stuck VMs](stuck-vms.md) | A restart is planned as a move of one page, and carried out as a goal that holds its room. |
| [One queue for the copies of local disks](disk-queue.md) | A restart takes its place before its VM is shut down, and interrupts the copies of stopped VMs. |

## Operating the fleet

| Entry | Decision |
| --- | --- |
| [Fencing](fencing.md) | A standard fence agent checks `--fenced`, and the operator's word stands only where it cannot read the status. |
| [A maintenance is one record](maintenance.md) | Holds, homes and a window that nothing shifts replace two jobs, two flags and the history. |
| [A rack's cordon is a record with exceptions](rack-cordons.md) | One write changes it and the hosts, so no controller has to have seen a host join. |
| [Safe to power off](safe-to-power-off.md) | Confirmations are remembered, and a silent host is passed over if no probe finds its kernel (bug 174). |
| [A good verdict needs a report](positive-reports.md) | `safe`, `aborted`, "undamaged" and "never ran" each need a positive report, and the simulation drops each in turn. |
| [Dead hosts](dead-hosts.md) | A dead host is named in the status, an event and an alert, and a drain passes over a fenced host's VMs. |
| [The job runner's shape](job-runner.md) | Every decision about jobs is made in a pure package, and the runner only carries it out. |
| [One stored goal](goals.md) | Every boot, stop and restart is a goal, which any leader can finish. |
| [One cold path](one-cold-path.md) | One table of claims, one owner of records and one preflight serve every boot, restart and reassignment. The inventory has a part for each job. |
| [The operator's API](operator-api.md) | Every call can safely be repeated. |
| [Lists and an idle leader](lists.md) | Lists come in pages, and nothing periodic sorts the hosts or walks the VMs. |
| [Fencing with no operator](unattended-fencing.md) | A dead host that holds up an order is fenced, and one that has power only on the word of two witnesses. |
| [Tenants](tenants.md) | A hold is one list that every move passes, and the history is a reader of the event log that writes compressed volumes. |
| [Events](events.md) | One interceptor records every command, and a draft in the ledger lets the next leader finish the record. |

## The network

| Entry | Decision |
| --- | --- |
| [Tenants' networks](tenant-networks.md) | Each VM's record holds its network, so its own host answers DHCP with no lease, and IPv6 costs little until it is used. |
| [Flooding](flooding.md) | A broadcast is copied once for each VM, and not for each host, so that a move can neither lose nor double it. |
| [Virtual IPs and routers](virtual-ips.md) | Ferry says who may hold an address, and the guests decide who does. |
| [The fabric's pace](fabric-pace.md) | Reflectors keep the network's queue short and measure its speed, and VMs are handed over no faster. |
| [The base round trip](base-round-trip.md) | A slow way back no longer passes for a thin link, and control traffic is marked. |
| [The pace by batches](pace-by-batches.md) | Small sweeps no longer make a fast link seem slow. |
| [Catching up](catching-up.md) | An endpoint that reconnects compares checksums, and downloads only what differs. |
| [Moving a VM under FRR](third-parties.md) | Other EVPN speakers get the old route's withdrawal a second after the new route. |

## The store, security and upgrades

| Entry | Decision |
| --- | --- |
| [The cost of a ledger write](store-swap.md) | Ferry puts its own protocol in front of etcd, and keeps etcd's flush setting. |
| [Timing release 0.3](timing-of-0.3.md) | Further runs beside 0.2.0, and where each missed target is explained. |
| [Timing release 0.2](timing-of-0.2.md) | The runs that failed on noisy machines, and the comparison with the baseline. |
| [Routes on separate machines](routes-on-separate-machines.md) | Several racks drain among 4,000 real agents, over a real network. |
| [The whole fleet](whole-fleet.md) | Hosts hear of each other from the reflectors, and the store queues what they all do at once. |
| [Certificates](certificates.md) | Controllers issue certificates, and revoke them by generation. |
| [Rotating the certificate authority](rotation.md) | The operator carries the new authority to each machine, and a handshake shows what each daemon trusts. |
| [What a host may say](boundary.md) | Every field that a host fills in has a declared rule, every caller a quota, and a leader yields only on lasting evidence. |
| [A release that can be upgraded](releases.md) | Ferry ships as a package, and a record of the last release guards what running guests and older daemons rely on. |
| [What the fixes after 0.1.0 changed](changes-after-0.1.md) | Safety came before compatibility, at these costs in formats, exit codes and availability. |
| [Ending the upgrade from 0.1.0](ending-the-upgrade.md) | The leader migrates old records by itself, and the version lists the hosts that have taken them. |

## The lab, and testing

| Entry | Decision |
| --- | --- |
| [The demo on a noisy machine](demo-on-a-noisy-machine.md) | A sleeping thread on each core tells the machine's stalls from Ferry's. |
| [Fault testing](fault-testing.md) | Agents hold a move at a phase, so that a fault lands exactly there. |
| [Excuses that never ended](endless-excuses.md) | Every excuse has an end, and every VM must answer at the end of a run. |
| [Simulating the controller](simulation.md) | The real controller runs on a virtual clock and a repeatable runtime, and is judged by what operators asked for. |
| [Blind spots](blind-spots.md) | The soaks and audits shared four assumptions, and so missed thirteen defects. |
| [What the fixes since 8d6a4501 cost](cost-of-the-fixes.md) | No drain is measurably slower. |
| [Tests that failed by chance](chance-failures.md) | Tests must pass on a machine that stalls. |
| [Runs of the gate since 29194079](runs-of-the-gate.md) | Every stage runs whatever fails, and each failure gets a cause. |
| [Three sets of tests](test-sets.md) | `make check`, `make test` and `make test-all` divide the tests by two lists, and CI runs all but those on real hosts. |
| [Real hosts](real-hosts.md) | Tests run on emulated Debian hosts with systemd, KVM and NFS, and two commands check an operator's own. |
| [Leads on the promises of time](leads-on-promises-of-time.md) | Which late routes, slowdowns and lost requests came again when they were played again. |
| [Runs on real hosts](runs-on-real-hosts.md) | A partial run on starved cores found bugs 790 and 791, and why a UEFI domain killed its emulated host. |
| [The stand-in](stand-in.md) | The lab's VM is a process whose threads avoid Go's scheduler. |
| [Domains in the lab](lab-domains.md) | The judge learns when a domain ran from QEMU's own trace. |
| [Modelled hosts](modelled-hosts.md) | A large fleet is played by real agents whose VMs have no memory. |
| [The lab's sandbox](lab-sandbox.md) | The whole lab runs inside namespaces, so that it cannot leak. |
| [One interface to every machine](lab-machines.md) | The lab does the same things to this computer and to any other. |
| [The lab's switches](lab-switches.md) | Switches route, and shape each link with `htb`. |

## Reviews and audits

| Entry | Finding |
| --- | --- |
| [The check before 0.3](the-check-before-0.3.md) | A record of clients under faults shows four bugs of plain use, of which three are fixed. |
| [The door, the rule for boots and the fence](reviews-of-the-door-and-the-fence.md) | Ten of their finds were fixed, and nine are open. |
| [Reviews of ordinary fleets](reviews-of-ordinary-fleets.md) | Ten bugs in snapshots, paused domains and the redirect, and what has not been tried. |
| [What Ferry promised at 4cce483](promise-list.md) | The audit checks this list, whose promises are never edited. |
| [The promises of 8d6a4501](promises-at-8d6a4501.md) | What independent reviews check Ferry against, kept unchanged. |
| [What we kept of the work that the gate refused](refused-work.md) | Its fixes and its manual, and none of its changes for speed. |
| [The audit's results](audit-results.md) | Each of those promises is held, broken or not checked. |
| [The audit of release 0.2](audit-of-0.2.md) | The soak, the stories, the upgrade and the simulation, with every failure and its cause. |
| [An independent review of changed tests](changed-tests.md) | Which changes had made a test looser, and what was brought back. |
| [The last checks before 0.1](release-checks.md) | A soak, two audits and the simulation, with the six runs that failed. |
| [The long checks, after the reviews' fixes](later-long-checks.md) | Twelve runs of the simulation failed, and two rounds of a soak. |
| [An adversary's review](adversary.md) | An independent review of those fixes found one way to run a VM twice, and that nothing bounded what one host says to another. |
| [An adversary's review of networks](network-adversary.md) | A guest forged DHCP through segmentation offload, so the forwarder limits how a frame may be cut up. |
| [A review of the storage](storage-review.md) | An independent review found that QEMU ruins a block that it has failed to read, and that a stopped VM can start from the wrong file. |
| [A second review of the storage](lost-writes.md) | Full storage could cost a large qcow2 image a flushed write, a keeper's death could ruin a block, and a block device could be freed too early. |
| [A review of libvirt's domains](libvirt-review.md) | A power cut ran a domain twice, and two guests moved onto another disk, so Ferry syncs libvirt's definitions and compares what QEMU has open. |
| [A careless operator](careless-operator.md) | No answer rests on a setting that can be dropped, and the runbook's cures are tests. |
| [A tired operator's review](tired-operator.md) | An independent review found wrong answers where two orders meet, so a maintenance keeps its exclusions, and schedules are tried together. |
| [An independent review of the control plane](control-plane-review.md) | Concurrent operators, long lists and a stricter judge found two wrong answers and four other bugs. |
| [A review of the relay, the cipher and local disks](data-plane-review.md) | An independent review found nine bugs, no defect in the cipher, and no lost write. |
| [An independent review of rollouts and sick fleets](rollout-review.md) | An operator's ordinary mistakes and standing faults found twelve bugs, and random faults none. |
| [An independent review of 0.2](release-review.md) | Three paths to a boot skipped a new proof, and scenarios that mixed features found four bugs in the lab. |
| [A review of local disks, the move hook and evacuation](disks-and-boots-review.md) | An independent review found thirteen bugs. Two lost flushed writes, and two ran a domain twice. |
| [A first trial from the guides](first-trial.md) | A model that had not seen the project finished four tasks from the guides alone, and found misleading advice and a package without the demo. |
| [Two unexplained failures](two-unexplained-failures.md) | A domain's retry can miss its spare, and one story of the audit has failed. |
| [The leads of the reviews of domains and tools](leads-of-domains-and-tools.md) | One lead lost an edit, and several were smaller bugs. |

## Measurements

| Entry | Finding |
| --- | --- |
| [The baseline](baseline.md) | Commit 459ba98, against which later work is measured. |
| [What a whole drain costs](whole-drains.md) | Packets, wake-ups and fresh memory cost more than hashing and the cipher. Blocks with a few zeros keep their huge pages. |
| [The slowest pauses and routes of a drain](tails.md) | They waited for the kernel's table of files and for the reflectors' collector, and not in the links' queues. |
| [Quiet runs after the engine](quiet-runs-of-the-engine.md) | Drains are a little quicker, routes seem slower, and tuned QEMU still pauses a tiny guest for less time. |
| [The results before 0.3](results-before-0.3.md) | The page of results at commit 5a17bbec. |
| [The results before 0.1](earlier-results.md) | Every run of commits 355ffb9 and 4f10028. |
| [Earlier runs](earlier-runs.md) | The history behind the results, bad runs included. |
| [Where the time goes](where-the-time-goes.md) | A whole rack on uneven machines, by phase, beside its limit. |
| [Reviews of the fill and the night](reviews-of-the-fill-and-the-night.md) | Twelve finds, of which four are open. |
| [Separate machines](separate-machines.md) | A full rack on 106 machines, and real power cuts. |
| [A whole maintenance](rack-maintenance.md) | A prepared rack among 4,000 agents leaves in a third of its wire bound, and reflectors must not flood the way back. |

## Bugs

Each numbered bug has an entry in [its own index](bugs/README.md). These entries cover several.

| Entry | State |
| --- | --- |
| [Bugs 163, 166, 167 and 177: guests on other QEMUs, and under KVM](other-qemus.md) | Fixed. |
| [Bug 176: after a plain restart of the store, one dead host blocks every start](recovery.md#bug-176) | Fixed. |
| [Bug 181: a move begins after it was cancelled](recovery.md#bug-181) | Fixed. |
| [Bug 279: a VM that has just moved is listed as lost](lists.md#bug-279) | Fixed. |
| [Bugs that are open after the fixes to 8d6a4501](open-after-8d6a4501.md) | Open. |
| [What is open after the fixes of bugs 2001 to 2018](open-after-the-claims.md) | Open. |
| [The leads of two reviews of local disks](leads-on-local-disks.md) | Most are fixed, and one refusal stays. |
| [Leads on the controller's orders and answers](leads-of-the-controller.md) | Nine were bugs, and are fixed. |
| [The leads of the reviews of clients and of routes](leads-on-clients-and-routes.md) | Eight were bugs, and are fixed. |
| [The leads of a review of the core](leads-of-the-core.md) | Three were bugs, and are fixed. |
| [Older limits of disks](older-limits-of-disks.md) | Open. It says what each fix would need. |

## Writing an entry

1. Open with the decision, in two sentences.
2. State the problem, and how you knew that it was one.
3. List every option that you tried, with its numbers, the commit and the machine. Say which options were only considered.
4. Record what failed, and your wrong guesses.
5. Add a row for the entry above.
