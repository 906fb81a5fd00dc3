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

The record has the compiled protos for `buf breaking`, the protocol number, the shape of the JSON, and QEMU's machine for three guests.
[Its page](../test/released/README.md) says what fails. The protocol can now rise only over two releases.

The record cannot see a change of meaning, and the first of the two breaks was one: the agent handled the old keeper's refusal, by giving up. So a new request to
a keeper fails the check until its author has written down how old keepers' VMs move, and only the two-build test can show that to be true. The record also leaves out
the binary frames of memory pages, Ferry's BGP attributes, the eBPF maps that a new agent takes over, and the controller's own documents.

## govulncheck

It was not run: its database, `vuln.go.dev`, could not be reached from the machines that built this release. `make vulnerabilities` is there for those who can reach it, is
itself untried, and is not part of CI.

## The dashboard

A test gives each query to `promtool`, and looks for each metric and label in what a lab's daemons serve. No Grafana has displayed the dashboard.
