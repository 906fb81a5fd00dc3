# The reflectors' pace is measured with batches

**Problem.** On 32 quiet cores, [ten-racks](../scenarios/ten-racks.yaml) was refused in 3 runs of 3. The reflectors gave a pace of 41, 39 and 36 moves a second, and the drain needs about 150.
Their links were not the limit. A sweep over 4,000 peers takes about as long with 2 routes as with 30, because packets and not bytes set its time. The probe had the size of 2 routes, and the pace
was worked out from its bytes a second. All figures here are of modelled hosts.

**Design.** After the small probe, a reflector sends larger ones, each as large as the last measurement says will take 300 ms. It remembers the largest writes that the link has carried, and how long
each took. Smaller writes lower the pace only if they take longer. A thin link gets no larger probe, and a fleet of under 512 endpoints is measured as before.

| Try | Result |
| --- | --- |
| Judge the remembered writes at every arrival | On a simulated link, the pace fell to 32 with the first small sweep. The first few writes of a sweep are probably too few to time. |
| **Judge them only on 256 writes or more** | The drain was accepted in every run, and the reflectors gave 223 to 285 moves a second while it ran, after a first reading of 135. |

A fixed large probe was only considered: it would hold a thin link for seconds.

**Cost.** If a link slows so much that one route takes as long as a whole batch did, the reflector learns that only from the next larger batch, whose routes are late.

**A wrong guess.** The drain then went at 80 to 100 moves a second, and the pace was the suspect. With the pace forced to 400 it went no faster, so the limit is [elsewhere](work-follows-changes.md).
