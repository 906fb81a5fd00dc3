# Bug 630: a `virsh define` on the destination races with Ferry's

**State:** fixed. It is what the fix of [bug 513](bug-513-a-definition-lost-in-a-move.md) had left.

**How it showed.** `TestNoCommandInAMoveLosesTheGuestOrAChange` failed now and then. A definition was confirmed on the destination just after its QEMU had started, and the domain kept the source's.

**Cause.** libvirt's define has no condition, and waits for no job. An operator's could come between Ferry's look at the file and Ferry's own define.
Ferry defined the domain that late because its hook cannot tell `virsh start` from the move's own start.

| Option | Result |
| --- | --- |
| Look at the file just before the define | The first fix. It left the time that libvirt takes to write a definition. |
| Record each definition that libvirt writes, and put the operator's back | Considered. It needs fanotify, and nothing says which one is Ferry's. |
| **Define the domain and forbid edits before its QEMU starts** | Chosen (`defineAndStart` in `vm/domain/receive.go`). |

Meanwhile a directory has the name of the domain's saved memory. libvirt can neither restore nor delete that, so `virsh start` fails, while an incoming move does not look there.
That also protects a definition that the destination had before, and replaces the placeholder that carried the autostart flag.

The first version made that directory in the keeper's own mount namespace. In a lab that is the machine's, so one lab's move made another's destination refuse a domain of the same name.

**Cost.** A destination lists the domain as shut off for a moment. An edit in the instant between Ferry's define and its `mkdir` is kept, but goes with the copy if that attempt fails.

**Tests.** `TestAnArrivingDefinitionCanBeNeitherBootedNorEdited`, and the case "define on the destination at starting".
