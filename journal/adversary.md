# An adversary's review

An independent review attacked the fixes for [keyed hashes](keyed-hashes.md), [pauses](every-pause-ends.md) and [what a host may say](boundary.md), at d0909d3. The ten
original defects stayed fixed, as far as their tests and reading show, but it found ten others, one of which broke a promise.

## What it found

The worst is first. All ten are fixed. Those marked *reproduced* had a test that failed first.

| Finding | Its class | The fix |
| --- | --- | --- |
| After a restore, `ferry vm start`, `vm create` and `recover --boot` booted a VM without `--fenced`, though a host that was declared down could be running it. *Reproduced.* | A restored record's "stopped" was taken for proof. | Every fresh boot of such a record needs `--fenced`, while a host that is down has not reported. A drain leaves the record alone, since renewing it would hide its age. |
| The planner could be hung again, by eight VMs with overlapping bursts and either a very stale copy or a very slow link. Each lie passes the boundary. *Reproduced:* 50,000 steps covered only 10 hours of a forecast of weeks. | The simulator's work grew with the time that it simulated. The fuzz test had three VMs, none prepared, and honest links. | The simulator follows at most 200 bursts of each VM. |
| Any host could hold links to any agent without end, each with frames of 64 MiB. *Reproduced.* It could also use up the agent's real-time priority. | The boundary left out what hosts say to each other. | Each host has a quota at the port for moves. Only a staged copy's source may send device state, or raise the priority. |
| Each invented offer made its victim read the store, under the victim's quota. *Reproduced.* | The same. | The same quota counts offers that fail. |
| A source that stayed ready got all ten turns of its spread group in 10 s, and each counted against the fleet's pace. *Reproduced.* | A queue could be overtaken. | A group's turns go in order, and a move counts against the pace once. |
| A source's rhythm, or a destination's long reason, made the controller refuse the *other* host's answers. The rhythm did so for all of that host's profiles, and never expired. *Reproduced.* | An honest host repeated a peer's words unchecked. | An agent drops an impossible rhythm, forgets an inherited one within half an hour, and shortens a reason. |
| `ferry audit` exited 0 for a host whose answer was refused. *Reproduced.* | "Refused" became "silent", and silent was not reported. | The audit names such a host. |
| An endpoint could fill an audit's list with 1,000 invented routes, and so hide another's wrong one. *Reproduced.* | A bound was for all callers together. | Each endpoint can always add four. |
| The first host that the planner met decided its rack's uplink. | One host spoke for many. | The planner takes the median. |
| An endpoint could download the table without end, by reconnecting. Downloads bypass the window, so that would slow the pace and all routes. | A quota was missing. | Each endpoint has one. |

For failing offers we also considered putting the permit in the offer, which would need no read and no state. It changes the protocol, and
a quota was needed for the links anyway.

## What it left open

[The threat model](../docs/threat-model.md#root-on-a-host) now lists each of these.

- **A source that says "paused" holds up its spread group.** An honest source whose VM is in doubt says the same, and then the group must wait.
- **A witness can invent a forgotten host.** Routes carry no signature, so a lone true witness and a liar look alike. Closing this would also gain little:
  the same host can block the power-off by not confirming routes.
- **A source can have honest destinations marked slow,** for 10 s at a time. That costs time, and never refuses a job.

## What held

These were read, and not attacked by experiment:

- **The hashes.** A hash covers its place and length, the two keys are independent, and no key reaches a log or a command line. A tenant cannot make a frame outgrow its bound.
- **Tracking.** Every block gets a page table before its first scan.
- **The forwarder.** No program keeps a pointer into a table of routes, ports or guests.
- **The handover.** A pause's deadline is by the source's clock, and a destination repeats its abort until the ledger has it. No live move is forgotten.
- **The reflector's window.** One peer that stops acknowledging cannot fill it, because a later acknowledgement vouches for its writes.
- **Stopping and starting.** Only a VM's owner can mark it stopped, and only while no move is open.

## Tests that had been loosened

`TestOneHostCannotTakeAllOfARelay` had gone from 20 connections to 750, with a quota of 16. `TestAHostCannotPutACommandIntoTheAdvice` had come to expect a clean
audit, which is how that defect showed. Both are as strict as before again. The two tests that moved to package `boundary` had lost nothing.

## A second review

A second independent review found one more way to run two copies, and reproduced it. After a restore, a VM's former host could confirm the old record and mark it stopped.
`ferry vm start` then trusted the record, although a host that had not reported was running the VM, and it reused that host's sequence. A record that rests on its
own host's word now needs the same checks, and the same jump in sequence, as one from before the restore.

It also noted that the judge did not insist on its own comparison of memories in a scenario that had any fault.

## A third review

A third independent review, at 0155c0d, began with that fix, and found it to be one member of a class: *a record that proves nothing is turned into one that seems to.*
The worst is first. Each was reproduced by a test that failed first, and each is fixed.

| Finding | The fix |
| --- | --- |
| **Two copies, with honest hosts and no restore.** A host lists no copy that it is still launching, so the VM seems lost. `vm start` or `vm stop` marked it stopped, and the mark stayed though the host never confirmed it. If the host was then cut off and declared down, `vm start` booted a second copy without `--fenced`. | A controller's mark says `may_be_booting` until the host has confirmed it. Such a VM is lost or unknown, and not stopped. |
| **A former host could keep a VM for good.** Every source keeps the permit of its last move. After a restore it could confirm the old record, and open that move again. Opening a move ends the true host's right to overrule the record, and it cleared the very mark on which the second review's fix rests. The exploration's liar had one permit and one kind of write. | A permit for a reclaimed record names the store's incarnation, and only such a permit opens a move there. A new test gives the liar all its permits and every kind of write, in every order. |
| **An audit did the same for it.** The audit outbid the true host's route, and gave the former host a new permit. Starting any other VM from a restored record runs an audit. | While the VM may run elsewhere, an audit raises only the sequence. |
| **`recover --boot` and `vm create` lacked the second review's check,** and booted beside a host that had not reported. | One check guards every boot. A test tries each command on each kind of unproven record. |
| `vm stop` exited 0 for a VM that a backup called stopped, though it might run on a host that had not reported. | It makes the same check. |
| `vm reboot` stopped a VM that the check would not let it start again. | It makes the check first. |

For the old permit we also considered keeping the record open to newer permits for ever. The destination of any aborted move could then claim the VM, with no restore to excuse it.
An older agent would drop the new field, so the protocol is now 4.

It found four more by reading. Three have since been fixed, each with a test.

| Finding | The fix |
| --- | --- |
| `vm delete` of an unproven record succeeded, though the VM might run on a host that had not reported. | It makes the same check, unless the record's own host runs the VM. A host that is declared down is no obstacle, as for any deletion. |
| A host's own write of "stopped" could land late, after the same record had been booted again. If the host was then cut off and declared down, a start needed no `--fenced`. *Reproduced,* as far as the boot. | A host finishes recording a stop before it boots that VM again, so the boot needs a new record. |
| A new leader could not know that a host which was now powered off had once reported. Every VM that had not moved since a restart of the store then needed `--fenced`, for ever. | Each leader leaves the next a list of the hosts that have reported under the store's incarnation. |

For the last we considered giving every record a new permit once all hosts have reported. That is 120,000 writes, and after a wipe no controller knows that it has heard from all hosts:
a forgotten one would lose its right to overrule the record.

**Left open:** a controller still permits a *move* of an unproven record, or one silent host would stop every drain after a restart of the store. A former host that lies can use that. [The threat model](../docs/threat-model.md#root-on-a-host) says so.

**What held,** by reading alone:

- **Spares.** A spare goes only to the same source, addresses and size. Nothing of it is trusted: both memories are hashed under the new move's keys, and no copy is sealed while a page is unread. So another VM of that name gets none of its bytes.
- **Compression and patches.** Each frame and page is bounded before it is decoded, and the digest is of what the memory holds afterwards. No request asks about a page that is still waiting in a frame.
- **Keys.** They are new for each move, and a block's hash and a page's differ by their lengths.
- **Kept sequences.** A record is confirmed only if the copy has its very sequence and permit.
- **Turns.** A one-off policy lengthens the turn too, and a new leader assumes that each inherited move has one.
- **The boundary.** No answer was found that passes it and harms another host's VMs, beyond the threat model's list.

## A fourth review

A fourth independent review, at 927f6a1, read the third's fixes and the new disk IDs. It found three more members of the same class, and one defect in a fix.
Each was reproduced by a test that failed first, and each is fixed.

| Finding | The fix |
| --- | --- |
| **Two copies, with honest hosts.** A host joins after a backup, and a VM moves to it. The backup is restored while that host cannot reach the store, and a new controller leads. The guard asked only the hosts that it knew, so the VM seemed lost, and `vm start` booted it again without `--fenced`. | The guard also reads a few hosts' routes, as a drain does, and refuses while any leads to a host that the store has forgotten. |
| **Identifying a disk gave a former host a new permit.** The liar puts back the VM's first record, which has no disk ID, and reports a copy whose keeper does not answer. A repeated `vm create` then signed that record, and locked the true host out. | Every new permit to run is now behind the one guard: a boot, a disk's ID, an audit's repair, and a drain of a stopped VM. |
| **So did `recover --boot`,** if the liar reported a copy in doubt. | The same. |
| **A former source could have the true host's claim refused.** The rule for a copy that has outlived a wipe compared sequences, and a host that puts a record back chooses its sequence. With sequence 0 and another policy, the true host wrote a claim that the store does not take. | The rule also goes by the sequence in the record's permit, which is signed. The test's liar now chooses the sequence and the policy too. |

**Left open:**

- A permit covers neither a VM's policy nor its virtual IPs, so the source of a forgotten move can change them. Letting the true host's own copy win would lose an
  operator's change whenever the store restarts during a prepared move. [The threat model](../docs/threat-model.md#root-on-a-host) says so.
- **Found by the exploration,** once it had a liar and two faults: a liar can use up all of a permit's drift, and after a second wipe the store refuses the true host. The store
  cannot tell the two apart, so any bound has this edge. The threat model lists it, and a test shows the history. The exploration leaves out only that: after a lie at the whole drift, the next fault is a host's.
- A forgotten host is found only by routes. If every host that is asked has rebooted since the restore, or does not answer, nothing shows that it exists.
- `vm list` calls such a VM lost, because only the commands that would boot it read the routes.

## The attacks that tests attempt

These tests stand behind [the threat model](../docs/threat-model.md#what-is-covered), as of release 0.2.0.

| Attacker | Attack | Test |
| --- | --- | --- |
| Anybody on the network | Calls a daemon with no certificate or with another cluster's, or poses as a daemon. | `daemon.TestBreakingIn`, `controller.TestBreakingIn` |
| | Speaks Raft to the store. | `store.TestOnlyMembersReachRaft` |
| | Peers with a reflector. | `reflector.TestOnlyRegisteredHostsMayPeer` |
| | Sends VXLAN from an address that belongs to no host. | `forwarder.TestVXLANFromAnUnknownHostIsDropped` |
| | Poses as a controller to capture a token. | `enroll.TestSecretIsNotShownToAnImpostor` |
| | Floods the store by asking a controller to join. | `enroll.TestAStrangerCannotFloodTheStoreThroughAController` |
| A guest | Forges another VM's MAC or IP address, or reaches another tenant. | `forwarder.TestAVMCannotBreakIn`, `TestAnotherTenantCannotReachAVM`, `TestReplacingEntriesSendsNoFrameToAnotherTenant` |
| | Poses as a DHCP server, an IPv6 router or a neighbour, or claims another's virtual IP. | `forwarder.TestAGuestCannotPoseAsAServerOrANeighbor`, `forwarder.TestWhoMayUseWhichAddress`, `autoconf.TestDHCPGivesAGuestOnlyItsOwnAddress` |
| | Floods its tenant with broadcasts, or its agent with DHCP. | `forwarder.TestAPortThatFloodsTooMuchHarmsOnlyItself`, `forwarder.TestAGuestThatFloodsRequestsHarmsOnlyItself` |
| | Has its offloaded checksum overwrite an address or a port after they were checked. | `forwarder.TestAChecksumCannotOverwriteWhatWasChecked` |
| | Has its frame cut into a forgery, or into thousands of frames, or fills its host's memory with oversized ones. | `forwarder.TestCuttingUpAFrameMakesNothingThatAGuestMayNotSend`, `forwarder.TestAFloodIsChargedForEachSegment`, `forwarder.TestAFrameIsNoLargerThanAnyNetworkCarries` |
| | Writes bytes whose hashes collide, to be resumed with old memory or to abort its move. | `pages.TestATenantCannotHideARewrite`, `keyed.TestHashesAreNotLinear` |
| | Breaks out of its hypervisor, hoping to be root. | `keeper.TestGuestsDoNotRunAsRoot` |
| Any process on a host, or a guest that the host masquerades | Sends VXLAN in the host's name. | `forwarder.TestAProcessWithoutPrivilegesCannotSendIntoATenantsNetwork`, `forwarder.TestAMasqueradedGuestCannotSendIntoATenantsNetwork` |
| A user on a host | Connects to the QEMU of an arriving domain. | `TestALocalUserCannotReachAnArrivingQEMU` |
| A viewer | Changes anything. | `controller.TestEachRoleGetsOnlyItsOwnCalls`, `rules.TestWhoMayWriteTheRest`, `enroll.TestOnlyAnOperatorInvitesAndRevokes` |
| A host | Takes a VM, gives one away, changes what a VM is, or uses a permit twice. | `handover.TestWhatAHostMayWrite`, `rules.TestAHostCannotForgeAPermit` |
| | Pushes a VM to another host, in a move that no controller permitted. | `TestAHostCannotTakeOrPushAVM` |
| | Makes another host open a file, by inventing a VM or by planting a link on shared storage. | `TestAHostCannotMakeAnotherOpenAFile`, `keeper.TestQEMUGetsNoFileFromOutsideTheGuestDirectories` |
| | Sends a domain whose definition runs a program on the destination, or opens a file there. | `TestASourceCannotRunAProgramOnItsDestination`, `TestASourceCannotReadAFileOfItsDestination`, `TestASourceCannotReadAnotherGuestsMemory`, `vet.TestWhatAnotherHostMayNotSend` |
| | Uses a relay to write as the controller, or to reach something other than the store. | `relay.TestAHostThatIsCutOffWritesAsItselfThroughARelay`, `relay.TestARelayServesOnlyHostsAndLeadsOnlyToTheStore` |
| | Draws another VM's traffic with forged ARP, neighbour discovery, DHCP or router advertisements. | `forwarder.TestAHostCannotClaimAnotherVMsAddress`, `forwarder.TestOnlyAThirdPartyOrAVMsLastHostMayPoseAsItsRouter` |
| | Writes a decoy record with another VM's addresses. | `TestAHostCannotTakeAnotherVMsTraffic` |
| | Claims a VM that it once had, or a deleted one, after the store is restored. | `store.TestAfterAWipeTheNewestPermitWins`, `handover.TestEveryHistory` |
| | Locks the true host out of such a VM, or has the VM booted a second time. | `handover.TestNoWritesOfAFormerHostLockTheTrueHostOut`, `cli.TestAnAuditDoesNotVouchForAFormerHost`, `cli.TestNoCommandBootsOrStopsAVMThatMayRunOnAnUnheardHost`, `cli.TestAFormerHostGetsNoNewPermitByClaimingToHoldACopy` |
| | Exhausts a controller's memory, or writes to an operator's terminal, through its agent's answers. | `boundary.TestAnAgentCannotFillAControllersMemory`, `boundary.TestAnAgentCannotWriteToAnOperatorsTerminal` |
| | Stops or hangs other hosts' drains with an impossible number, or answers for their VMs. | `boundary.TestWhichAnswersAreRefused`, `boundary.TestNoLieThatPassesStopsAnotherHostsDrain`, `plan.TestASimulationOfAHostsLiesEndsSoon`, `boundary.TestEveryFieldThatAHostFillsInHasARule` |
| | Makes a job's record too large to write. | `jobs.TestWhatHostsSayCannotMakeARecordTooLarge`, `jobs.TestAWriteThatCanNeverSucceedHoldsUpNoOther` |
| | Fills a store member's memory, or takes all of the store or of a relay. | `store.TestAHostCannotPadTheLog`, `store.TestAHostThatIsOverItsQuotaStopsNoOther`, `relay.TestOneHostCannotTakeAllOfARelay`, `daemon.TestAHostCannotHoldConnectionsWithoutEnd` |
| | Fills another agent's memory, spends its quota at the store, or makes its answers seem false. | `agent.TestAStrangerCannotFillAnAgentsMemory`, `agent.TestAStrangerCannotSpendAnAgentsCallsToTheStore`, `agent.TestAHostCannotMakeItsPeerSeemToLie` |
| | Takes turn after turn to pause, or downloads a reflector's table again and again. | `turns.TestAMoveThatNeverUsesItsTurnsCannotStarveItsGroup`, `turns.TestAMoveUsesUpThePaceOnlyOnce`, `reflector.TestAnEndpointCannotDownloadTheTableWithoutEnd` |
| | Names its rack after another host, to receive that host's VMs. | `store.TestNoRackIsGivenAHostsName`, `inventory.TestAHostWhoseRackHasAHostsNameTakesNoVMs` |
| | Registers the address of a host that a wiped store has forgotten, to hide it. | `inventory.TestAHostWithVMsOfItsOwnCannotHideAForgottenOne` |
| | Ignores whichever controller leads, so that the lead keeps changing. | `reach.TestOneHostChangesTheLeaderOnlyOnce` |
| | Lifts its own cordon, inflates its memory, or registers an address that would crash other agents. | `rules.TestWhatAHostMaySayOfItself` |
| | Lies to `ferry audit`, to use up a VM's sequences, or to hide another endpoint's wrong route. | `audit.TestALyingEndpointCannotUseUpSequences`, `reflector.TestAnEndpointCannotCrowdAnothersWrongRouteOutOfAnAudit` |
| | Advertises another host's VM, or poisons that VM's sequence. | `reflector.TestWhichRoutesTheLedgerBearsOut` |
| The holder of a token | Uses the token after it expires, twice, for another role or under an existing host's name. | `enroll.TestJoining`, `enroll.TestARestoreLetsNoTokenTakeTheNameOfAHostThatJoinedLater`, `cli.TestATokenForNewHostsDoesNotGiveAwayAForgottenHostsName` |
| | Uses it after being revoked, after its maker was revoked or after a rotation, or plants one in the store. | `enroll.TestARevokedHolderCannotJoinAgainWithAnOldToken`, `enroll.TestWhatEndsAToken`, `enroll.TestNoTokenOutlastsARotation` |
| The holder of a stolen key | Keeps access after revocation, by renewing the certificate or through a connection that is already open. | `enroll.TestThiefCannotRenewHisWayOut`, `daemon.TestRevokingEndsAStream`, `daemon.TestAClientHangsUpOnARevokedServer` |
| | Waits for the store to be wiped or restored. | `enroll.TestARevocationOutlastsTheStoresDisks`, `enroll.TestAMemberRemembersARevocationThroughAWipeWithNoController`, `enroll.TestRevokeHoldsThoughEverybodyHasForgottenAnEarlierOne` |
| | Receives a VM in a move that began before the revocation. | `agent.TestNoVMIsHandedToARevokedHost`, `agent.TestARevocationEndsAPreparedMove` |
| | Goes on speaking Raft with a revoked store member's key. | `store.TestRaftTurnsAwayARevokedMember`, `store.TestTheStoreGoesOnWithoutARevokedMember`, `replica.TestAReplicaObeysNoRevokedKeyThatItHasDialled` |
