# Bug 550: a move is aborted if its guest leaves a local disk alone

Fixed. An independent review found it: a prepared move ended after two minutes with "no progress".

The source reads its link only while it awaits an answer, and a round without writes asked nothing. So nothing reset its watchdog.
The watchdog now ends a copy only during a step. An idle source also asks for a flush once a minute, or the destination's signs of life would fill the link within hours.

Reading the link all the time was considered. The destination's signs of life would then hide a stall of the source's own drive.

`TestACopyDoesNotStallWhileItsGuestWritesNothing` shows it.
It failed without the fix, and has passed twice with it.
