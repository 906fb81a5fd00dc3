# Why the soaks and the audits missed thirteen defects

**Decision.** A promise counts as tested only when a test has tried it with a host that lies, an operator who changes things
afterwards, and the real operating system around it. Each check must also have a planted bug that it is seen to catch.

At 24f3bf8, soaks of more than 12,000 moves and several independent audits had passed. One trial as an attacker and as a new
operator, on Debian hosts with systemd, KVM and NFS, then found thirteen defects. More soaking would not have found any of them,
because every test shared four assumptions.

| Every test assumed that | So it could not see | The full story |
| --- | --- | --- |
| **Nodes fail, but never lie.** Faults killed, froze and cut off honest daemons. The tests of the store's rules checked what the rules said, and one of them asserted the hole. | A host that writes its own VM record, or a decoy with another VM's address. | [Permits](permits.md) |
| **A fleet is set up once, correctly.** Every lab is born with its policies, racks and certificates, and is the only cluster in sight. Nobody had followed the runbook's cures. | A policy that is changed later, a host that joins twice, a reused address, two clusters, and creating a VM that is lost. | [The careless operator](careless-operator.md), [the agent](agent-structure.md) |
| **The lab's machine is like a host.** It has one kernel, one page cache, a local disk that never stalls, and no systemd. No guest did anything after its last move. | The crash at reboot, disk work in the pause, root's images on NFS, and VMs in the agent's cgroup. | [Disks](disks.md), [outliving the agent](outliving-the-agent.md) |
| **The judge is right.** A correct Ferry passes a lenient judge as well as a strict one, so only a planted bug can show leniency. None was planted behind an excuse, or in the destination's memory. | An excuse that never ends, and a digest of the wrong bytes. | [Endless excuses](endless-excuses.md), [the destination's digest](destination-digest.md) |

The audits were independent of the lab's clients, faults and judge, but not of these assumptions. They took their fleet from
`ferry lab up`, and their list of things to check from the five promises. Neither the threat model nor the runbook was on that list.

Several of the gaps were already written down. The guides said that NFS, qcow2 and systemd had never run, and the threat model said that a
host could add records. Having admitted a gap, we treated it as handled.

## What now stands against each

- **Lying hosts.** The exploration of the handover includes a hostile former owner, and `test/` attacks real daemons with only a host's certificate.
- **Operators.** The runbook's cures for hosts and for a VM in doubt run as tests, on installed hosts.
- **Real hosts.** The tests give each host its own mount of a guest's disk, and can stall it. systemd, KVM and NFS were tried by hand, and are **not yet in the tests**.
- **The judge.** Both ways of fooling it are among the planted bugs.
