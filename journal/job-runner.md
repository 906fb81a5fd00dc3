# The job runner's shape

**Decision.** Every decision about jobs is made in a pure package, which is given the time and a view of the fleet, and returns
steps or actions. Package `jobs` holds the locks, reads the clock, and carries the actions out.

**The problem.** `jobs.Runner` had 65 methods, all of which could reach all of its state. It took one mutex in one file and released
it in another, and the package read the clock in 29 places. A decision could be tested only through a whole controller, and most
rules about slow hosts had no test at all.

**Options.**

| Option | Why not |
| --- | --- |
| Several types in one package, with a clock passed in | Nothing would stop them from calling each other, and `layout_test.go` checks purity by package. |
| A goroutine and a state machine for each task | Placing and scheduling need all tasks at once, and bookings would have to be stored. [They are worked out at each turn](controller.md) so that none can leak. |
| Pure packages that call back into the shell | A test would need fakes. With a list of actions it only compares lists. |

So there are five pure packages: `job`, `admission`, `reconcile`, `attempt` and `health`. They use the API's messages, which the layout test
now allows. Otherwise each job would have needed a second set of types, only to be converted.

**How we know that behaviour did not change.** The runner's tests run on a simulated clock. In three runs before the change and three
after, the same jobs ended with the same outcomes after the same simulated times. The lab's drains and maintenance tests passed unchanged.
Two small things do differ: slow marks now expire only in the loop, where any reader used to expire them, and a task is saved at the
end of the turn in which it changed.

**What it bought at once.** [A model of a rack](noise-rules.md) could be put around `reconcile.State` in 200 lines. And a wrong answer that the
soak found, a lost VM reported as moved, became one row in a table.

**Where new work goes.** A new kind of order is a change to `job` and `reconcile`, with an action for each new call to an agent. Better
knowledge of how a VM writes enters through `profiler` and `Admission.AddProfiles`. A new reason to avoid a host belongs in `health`, and
a new way to learn how a move ended in `attempt.Evidence`.
