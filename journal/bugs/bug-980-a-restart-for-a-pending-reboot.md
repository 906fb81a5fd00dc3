# Bug 980: a drain cuts a domain's power for a pending `virsh reboot`

**Fixed with [bug 887](bug-887-a-restart-for-a-passing-fault.md).** An independent review found it. With `if_stuck: restart`, a guest that was slow to obey was restarted after 4 s of a deadline of five minutes.

**Cause.** [Bug 144](bug-144-a-reboot-lost-in-a-move.md)'s refusal comes after some bytes have been sent, so three of them counted as a move that does not converge.

**Fix.** A drain now waits out such setbacks for half of its time. The review's script then moved the guest live. With a deadline of under four minutes, the domain is still restarted.

**Tried and dropped.** Excusing the refusal altogether would leave the domain behind in a short drain, although its policy allows a restart.

**Test.** It has none besides bug 887's.
