# Bug 2008: the door's death destroys a domain that was started with `--autodestroy`

**State:** fixed, unless the door dies halfway through a large message of that client's.

**How it showed.** Two independent reviews killed the door while such a client lived. Half a minute later libvirt logged a keepalive timeout, and destroyed the domain.

**The cause.** The door gave the connection to `tail`, which kept it open and answered nothing. The test ended before libvirt's timeout.

**The fix.** The holder is now Ferry's own binary (`door/tie.go`). Once the door has died, it discards what the daemon sends, and sends the answer to a ping twice a second, until the client's process ends.

- It does not wait for pings, because the door may have read half a message, and libvirtd can be set to send none.
- It is silent while the door lives, so libvirt still notices a remote client that has vanished.
- If the door has died halfway through writing a message, the daemon would take the holder's bytes for the rest, such as a volume's data. So the door tells the holder
  when a large message begins and ends, and the holder then stays silent.

Relaying the connection through the holder would close that last gap, but the holder's death alone would then destroy the domain.

**The cost.** Each connection that has tied a domain has one more Go process, in place of `tail`.

**Tests.** `TestATiedDomainAndAMountedSocketOutlastTheirDoor` and `TestAHolderAddsNothingToHalfAMessage`.
