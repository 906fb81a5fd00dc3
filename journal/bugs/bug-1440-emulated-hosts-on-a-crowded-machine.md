# Bug 1440: pings lost in one move between emulated hosts, and runs that did not finish

These were the first runs of the door and the stub hook under systemd. The real machine had a load of 140 to 400, so each emulated host got a third to two thirds of a core.
An agent's fixed work then takes nearly all of that: copies ran at 0.3 MB/s, and calls timed out. The last two runs had the machines' clocks slowed by half again, which the tests themselves do not do.

| Test | How far it came |
| --- | --- |
| `TestTheLibvirtGuideWorks` | The installation, the doctor, the adoption and the dry run passed. The command of the drain gave up at about 35%. |
| `TestAFleetIsUpgradedUnderADrain`, from a5fe861a | Three machines were upgraded, and a guest moved from an old agent to a new one. A preparation then timed out, with the control machine too slow even for ssh. |
| `TestAFleetIsUpgradedUnderADomain`, from a5fe861a | The domain ran through dpkg's upgrade. The door stood again after restarts of libvirtd, of its sockets and of the agent, and the drain passed. The return lost its controller. The boot with `ferry-door.service` and the package's removal were not reached. |
| `TestDomainsMoveOnPlainDebian12` | On Linux 6.1 under AppArmor, a domain left and returned with no byte wrong. The test failed, because 31 pings in a row of 4,375 went unanswered. |

**The lost pings** fall, by their numbers, into the first move's pause of 530 ms. Frames waited up to 1.3 s, and no port dropped any. The second move, with 286 ms, lost none.
A lab's guest has been seen to drop its own ICMP replies after a long pause, and this guest may have too.
Another guess is that some 65 replies at once overflowed the socket of the starved `ping`, which holds 128 KiB. Neither is proved, and a failure now logs that socket's drops.

**Next.** Run each of the four alone, on four idle cores.
