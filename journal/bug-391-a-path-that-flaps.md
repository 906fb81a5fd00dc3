# Bug 391: no large VM crosses a path that flaps

Open. If the path between two racks keeps failing while both ends answer the controller, a VM whose copy outlasts one good spell never moves. It runs on where it is, and the drain ends `partial`.

## The problem

A destination keeps what an aborted move has sent, and the next attempt adds to that. But a source that loses its destination blames it, and the controller chooses another. The first then drops its spare.

An independent review cut a source from the other rack for 2.5 s in every 6, and drained a VM that needs 10 s of the link. With one host in that rack, the fourth attempt committed, after 23 s.
With two hosts there, seven attempts all failed. The fix of bug 381 covers only a source that the controller also sees failing.

`TestADrainFinishesOverAPathThatFlaps` shows it.

## Options, none tried

| Option | What it costs |
| --- | --- |
| Keep a destination for as long as each attempt adds to its spare | A drain is slower if another destination has a sound path. |
| Do so only once a second destination has failed in the same way | One more lost attempt, and more state for each task. |
