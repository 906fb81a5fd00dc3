# Bug 423: a host's probation runs out while it flaps in a maintenance

Fixed. A drawn rollout of 48 modelled hosts found it.

A host froze for 3 s in every 19. The first freeze put it on probation. Its rack was then drained, and the next two did not count, because a held host may be switched off at any time.
When the rack was reopened, the host looked sound, and got a VM.

An absence in a maintenance now counts if the host is already on probation, and returns with the same run of its agent, so that it cannot have been switched off. The probation for a crash is suspended in such absences anyway.
Counting such absences for every host was rejected: an upgrade of a rack's switch would put the whole rack on probation. So a host that begins to flap in its maintenance is noticed only afterwards.

**Test.** `TestProbation`.
