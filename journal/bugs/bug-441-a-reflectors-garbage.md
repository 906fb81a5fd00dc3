# Bug 441: a reflector's garbage delays routes

**Fixed.** Ten times a second, a reflector read `TCP_INFO` for every peer, to find the sessions that are cut off. Each reading allocated twice. With 4,000 peers that is over 20 MB a second.
The two reflectors of `rack-slice` collected 45 to 47 times in one drain, which held their threads for 34 to 39 s in all. The slowest routes mostly met a collection.

The readings now allocate nothing, and a session whose bytes have all been acknowledged is not read. The test is `TestWatchingASessionMakesNoGarbage`. [The tails](../tails.md) has the figures.
