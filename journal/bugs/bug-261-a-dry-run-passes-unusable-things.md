# Bug 261: the dry run passes a destination whose network, secret or disk cannot be used

**State:** fixed. The dry run and the move [refuse such a host](bug-169-what-a-domain-takes-from-its-host.md#bugs-261-and-262-what-the-first-list-missed).

**How it showed.** An independent review gave a destination everything that a domain named, in a state that did not work. Each dry run passed.

| The destination had | What happened |
| --- | --- |
| a bridge whose only uplink was down | The domain moved onto it. |
| a libvirt network of that name, with another subnet | The domain moved onto it. |
| a secret with no value | If the live definition used the secret, the move aborted. If only the next boot did, the domain moved and could not boot again. |
| a qcow2 image of the next boot, without its backing file | The domain moved and could not boot again. |

**Cause.** [The checks of bug 169](bug-169-what-a-domain-takes-from-its-host.md) compared no state of a bridge's ports, no address of a network and no value of a secret.
They read the backing files of the live definition only.

**Test.** `TestTheDryRunChecksThatWhatADomainNamesWorks`.
