# Bug 84: a late order keeps its turn, and moves its deadline

**State:** fixed.

**How it showed.** An independent review found it by reading. A grant that a partition or a frozen agent had held up counted its times from when it was read. So a move's deadline came that much later,
and a VM of a spread group could be paused in a turn that had long since passed to another.

**The cause.** The controller stamps each request with the agent's clock, which it learns from the agent's answers. Only the simulation's agents stamped their answers. Real ones never had.

**The fix.** They now do.

**The cost.** Each call has one more header. A deadline or a turn ends sooner by the time that a quick answer takes. An agent of 0.1.0 stays as it was.

**Tests.** `agent.TestAnAgentKnowsHowLongARequestWasHeldUp`.
