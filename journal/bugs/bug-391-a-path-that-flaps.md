# Bug 391: no large VM crosses a path that flaps

**Fixed.** If a retry too loses its destination in mid-copy, and the controller has seen no failure of that host, the next attempt adds to the same spare.
A VM like the one below then moved in three attempts and 17.5 s.

## The problem

A destination keeps what an aborted move has sent, and the next attempt adds to that. But a source that loses its destination blames it, and the controller chooses another. The first then drops its spare.

An independent review cut a source from the other rack for 2.5 s in every 6, and drained a VM that needs 10 s of the link. With one host in that rack, the fourth attempt committed, after 23 s.
With two hosts there, seven attempts all failed. The fix of bug 381 covers only a source that the controller also sees failing.

`TestADrainFinishesOverAPathThatFlaps` shows it.

## Options

| Option | What it costs |
| --- | --- |
| Keep a destination for as long as each attempt adds to its spare | A drain is slower if another destination has a sound path. |
| Do so only once a second attempt has failed in mid-copy, which was chosen | One more lost attempt, and more state for each task. |
