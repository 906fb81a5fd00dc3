# Bug 67: five rounds of the last soak failed

**State:** open.

## How it showed

Five of the 166 rounds of [the release's soak](release-checks.md) failed, and the results put all five down to the judge. An independent review
replayed three of them.

## The cause

**Seed 28000 is the lab's fault.** The store lost a schedule that had moved 7 of its 8 VMs. The lab gave the order again under a new id
(`runAttended` in `internal/lab/steps/moves.go`), and Ferry rightly refused that. The lab records both orders as one step, so the judge sees a
refused step during which VMs moved.

**Seeds 18003, 25003, 26003 and 28007 are not explained.** In each, a guest answered 1 to 3 s late under a `max_silence` of 500 ms, before any fault.
Starved emulators are the likely cause: that soak gave each lab four cores, and [the lab's guide](../docs/lab.md) asks for six. Replays of 18003 and
25003 on three cores both failed, with guests up to 45 s behind. Nothing has shown that Ferry is not to blame; bug 68 has the same look.

## The fix left to try

None has been tried. Record each order as its own step. Play the four seeds with six cores each (`ferry lab soak --replay SEED`), and trace any
that still fails.

## The test

`TestAnOrderThatIsGivenAgainIsItsOwnStep`, in `internal/lab/steps`, is expected to fail. Its controller loses a schedule that has moved a VM, and
refuses the second order. The four other seeds have no test, since they fail only on starved cores.
