# Following a manager

With `--adopt-all`, a host reports the domains that have started and those that have been deleted. The leading controller then makes the calls of `ferry vm adopt` and `ferry vm release`.

## The problem

A manager creates and deletes domains all day. In an independent trial as an operator, each needed a command by hand, and a deleted domain kept its record.

## Options

None was measured.

| Option | Verdict |
| --- | --- |
| The agent writes the record. | Considered. A host may not create a record, and adoption's guards are the controller's. |
| The door or libvirt's events report each call. | Considered. Both miss what happens while the agent is down, so a comparison is needed anyway. |
| **The host compares its adoptions with libvirt's list once a second.** | Chosen. It asks libvirt only while some adopted domain has no copy. |

## What counts as deleted

A wrong release of a transient domain loses its only definition. So each of these needs positive evidence:

| Case | Rule |
| --- | --- |
| libvirtd does not answer. | Nothing is deleted. |
| libvirtd has failed to load a domain. | Its file or its QEMU is still there, so it is not deleted. |
| A transient domain has ended. | It is deleted only if it has run since the host's boot, Ferry has not ordered its end, and it has not crashed. |
| Ferry is moving or booting it. | A marker, a copy, a hold, an open move or a goal each rule it out. |
| The manager has migrated it. | The record follows if the old host says that the domain is gone. One host's word would let any host take a stopped domain's record. |

The first design noted each stop that Ferry orders, and took every other end for a deletion. That would have released a transient domain that 0.2.0 had stopped, or that a power cut had ended.
The note now says that the domain ran, lives in `/run`, and is removed before Ferry ends the domain.
It was first written when a copy was staged. Reading showed what that allowed: after the source's death and a boot that the destination refused, the dropped copy passed for a deletion.

Nova's hard reboot undefines a domain and defines it again. The grace of 10 s is for that, and is a guess. A record whose loss could misplace the domain or cut it off gets 10 minutes.

## What it does not do

- It joins no interface to a tenant's network. A host would then choose its domains' networks.
- A drain does not wait for a domain that has just started. It says that the host is not safe, and the next drain takes the domain.
- The fleet is not asked which hosts may do this, since the setting is the agent's. The threat model says what that gives a compromised host.

## The run of 200

It passed once, on a crowded machine, with 146 moves. Only the 20 domains that were kept had committed theirs, so the test now also deletes domains at and after the handover. That form has run only with 12.
