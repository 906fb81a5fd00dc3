# Bug 1206: what a network filter has learned does not follow the guest

**State:** fixed.

An independent review moved a domain whose anti-spoofing filter snoops DHCP. The destination's filter knew no lease, and cut the guest off. `virsh migrate` does the same.
A filter that learns from the first packet learns anew on each host, and may then take another address.

The destination's keeper now sends a DHCP acknowledgement through the new TAP, and waits until the filter has the address. See [what a host has plugged and learned](../plugged-and-learned.md).

**Test.** `TestWhatAHostHasPluggedAndLearnedFollowsItsGuest`.
