# A release that can be upgraded

Ferry ships as a Debian package, and `make check` holds the code to a checked-in record of the last release. A test on real hosts upgrades a fleet
from another commit's package, under a drain.

## The problem

Twice a change cut running things off. The proof of a disk's identity needed a request that older keepers did not know, so their guests had to be
restarted before they could move. Then f05d656 raised the protocol to 4, and daemons compared that number for equality, so a half-upgraded
fleet could move nothing and a half-upgraded store could lose its majority. No test saw either, because the tested "upgrade" replaced the binary with itself.

Reading for this work found two more traps. The guide upgraded the agents first, though the store refuses a record with a field that it does not know.
And `ferry join` wrote each unit once and never again, so no upgrade could change a unit.

## The package

nfpm builds it, so building needs only Go. The units are now the package's. The package restarts nothing, against Debian's habit: a store's members must
restart one at a time, and a package cannot know what the other machines are doing. The version is a constant followed by the commit's time and hash. Go's own
version stamp was the first choice, but without a tag it says `v0.0.0`.

## The guard

| Option | |
| --- | --- |
| Compare with `main` or `HEAD^` in Git | Not built. A shallow clone has neither, and a break that has been committed becomes the next baseline. |
| Upgrade from an old build in CI | Needs the history too, and the real hosts are [not in CI](test-sets.md). It is `make test-upgrade`, and part of `make test-all`. |
| **A record of the release, in the tree** | Chosen. It takes about two seconds, and needs neither Git nor a network. |

The record has the compiled protos for `buf breaking`, the protocol number, the shape of the JSON, QEMU's machine for three guests, and the forwarder's eBPF tables.
The tables were left out at first. Within minutes three of them were made into tries, which would have kept an upgraded agent from starting.
[Its page](../test/released/README.md) says what fails. The protocol can now rise only over two releases.

The record cannot see a change of meaning, and the first of the two breaks was one: the agent handled the old keeper's refusal, by giving up. So a new request to
a keeper fails the check until its author has written down how old keepers' VMs move, and only the two-build test can show that to be true. The record also leaves out
the binary frames of memory pages, Ferry's BGP attributes, and the controller's own documents.

## An old agent and a new VM

Control machines are upgraded first, so for a while a new controller creates VMs on old agents. By reading, an agent from before `NetQueues` drops that field, and boots a guest with
the old NIC under a record that describes the new one. No destination could then take the guest. From 0.1.0 on, an agent neither boots nor receives a VM whose record has a field that it does not know.

## What was run

The upgrade test was run from f05d656, with the packaging added, to the commit "hosts: upgrade a fleet from an earlier commit's package, under a drain". Between the two, QEMU's NIC was wired
anew and the forwarder changed. It passed at its first run, in 425 s on three cores of a loaded machine. An old agent moved a guest to a new one. Then every daemon was upgraded or restarted under a prepared
drain, and the old keepers of a Debian guest and a stand-in were moved. The source sent 4 MiB after the preparation, where a fresh copy is 147 MiB.

A second run, from 73c9729 to nine commits later, passed in 405 s and sent 3.7 MiB. The test counts no packets, restarts the agents while the drain is prepared and not in a pause, and
has no libvirt domain. The installation guide, which does count pings, passed once on the real hosts with the package, in 656 s. Its "upgrade" installs the same package again.

## govulncheck

It was not run: its database, `vuln.go.dev`, could not be reached from the machines that built this release. `make vulnerabilities` is there for those who can reach it, is
itself untried, and is not part of CI.

## The dashboard

A test gives each query to `promtool`, and looks for each metric and label in what a lab's daemons serve. No Grafana has displayed the dashboard.
