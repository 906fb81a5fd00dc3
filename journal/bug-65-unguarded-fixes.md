# Bug 65: earlier fixes can be taken out unnoticed

**State:** fixed in part. CI now moves libvirt's domains. The thirteen fixes below have not been given their tests.

**How it showed.** An independent review took thirteen fixes out of 4cce483 at once. The unit tests and CI's 20 seeds of the simulation still passed. No test in CI moved a domain.

| Fix | The defect that would come back |
| --- | --- |
| 51220a8 | Two crashes of the controller |
| c4d50e2 | `drained`, with VMs still there |
| 787c400, the first half of d0909d3, f1e0643 | A VM is paused outside its window, or after its deadline |
| 77996e0, half of 96770f8 | A VM loses its home |
| 095b49a, 54b3190, 12d4a1a | A false `partial`, a false refusal, a missing outcome |
| ddbd41a | The store stays down after etcd times out |
| 3fdbc4e | `recover` says that a domain runs when it does not |
| 703ad02 | Half of a domain's moves lose a packet |

**The cause.** The simulation found the first ten, and only its million steps guard them. Those left CI in 355ffb9. Domains were tested only on real hosts, which CI leaves out.

**The fix so far.** The tests in `test/libvirt*_test.go` give each host of a lab its own libvirt.

**The fix left to try.** Give each of the thirteen a test in CI, and see it fail with that fix taken out. Then delete the test below. The fixes of bugs 39, 40 and 47 have
since rewritten some of that code, so check each row first.

**The test:** `TestAFixCannotBeTakenOutUnnoticed`, in `cmd/ferry`, takes one of the fixes out, and is expected to fail.
