# Simulating the controller

Two real controllers run on a virtual clock against models of the store, the agents and the reflectors, and are judged by what the operators asked for.
The test builds itself with a few lines of Go's runtime replaced, so that a seed always plays the same run.

## The problem

The handover is explored exhaustively, and holds. The layer above it was tested by examples, and a tired operator got eighteen wrong answers from it.
[The simulation's page](../docs/simulation.md) lists the commands, the faults and the rules.

## Making a seed replay

`testing/synctest` gives a virtual clock, and nothing more. Go still chooses at random among runnable goroutines, among the cases of a `select`, among timers that
are due together, and in the order of a map. A million steps that differ in every run of CI would sooner or later fail by chance, and the failure could not be replayed.

| Option | Verdict |
| --- | --- |
| `synctest` alone, with delays drawn from the seed | Considered. It orders the calls between nodes, but not what one controller does within an instant. Its clock also stops for good when a goroutine waits for a mutex whose holder waits for the store, as admission does. |
| Drive only the pure packages | Considered. Most of the defects below were in the shell around them: the order of writes, elections, retries. |
| Compile to WebAssembly, which has one thread | Considered. The controller's imports include the kernel's interfaces. |
| **Replace a few lines of the runtime with `go build -overlay`** | Chosen. It costs a second build, and some edits after an upgrade of Go. |

Three details mattered.

- A map's order is a function of the seed and the virtual time, and is not drawn from a stream. Caches make maps only in a process's first run, which would shift a stream.
- A map with pointers for keys follows their addresses, and a context keeps its children in one. Twenty seeds had replayed exactly before one did not.
- The collector interrupts goroutines, so it is off, and a run calls it while every goroutine waits.

The plan was a seam in the controller for its wall clock. The overlay made that unnecessary, and is stricter: `time.Now` returns each machine's own wall clock together with a
monotonic reading, as it does in production. Inside plain `synctest` there is no monotonic reading, so a window that was measured by the wrong clock could never be found.
The product gained only two constructors, `ledger.Over` and `daemon.WithCaller`, and the store's rules became a package.

## Judging

A second implementation of maintenances would share the first one's mistakes, and be as long. The rules instead keep only what each operator asked for, in two strengths.
An order *allows* moves from the moment it is given, even if its answer is lost. It *demands* them only once it was certainly accepted, nothing has called it off, no fault is active,
and there is plainly room.

Windows are checked on grants, and not on pauses. A source that is cut off acts on its last grant, so a grant that reaches past the window is the defect, whether or not this run uses it.

Rapid draws each script, but does not shrink it: a run takes half a second, and dropping runs of steps gets from 100 steps to about 5 in fewer tries.

## What it found

These were in code that had passed its unit tests and its labs.

| Rule | The defect |
| --- | --- |
| a crash | A partial job that was out of time crashed the controller, if none of its VMs could be placed. |
| a crash | So did a partial job that left out a VM whose prepared copy it had taken over. |
| `outcome` | A schedule of two racks said `drained` with VMs still there: a short drain had taken one of its racks away, inside its window. |
| `outcome` | A drain said `partial` of an empty rack, if a VM that it had given up was then deleted or moved by another job. |
| `homes` | A drain replaced the home of a VM that a return was bringing back, and the next return took the VM away from home again. |
| `homes` | A VM that was moved by hand within a rack being drained lost its home, and got no other. |
| `window` | A drain took over another rack's prepared copy of a VM that had already left, and paused it outside any window. |
| `progress` | Jobs were ordered by their wall-clock start. After a clock was corrected, a new leader let an earlier job replace a later one. |
| `window` | A slow store lengthened a deadline, in two places. |
| `window` | A candidate took a restored heartbeat for the time, which put off every deadline by the backup's age. |

A second round took out the exceptions that the rules had made for known defects, and fixed those. The later rows are from longer searches afterwards.

| Rule | The defect |
| --- | --- |
| `homes` | A VM lost its home when one of two maintenances of its host ended. |
| `window` | A leader whose term outlasted a short restore let a restored schedule go on. |
| `rest` | After a wipe, a move by a slow clock and the restore of an older backup, the backup's permit outranked the running copy's, and the VM stayed `unknown`. |
| `events` | An event called a move committed because its VM was now at the destination, where a drain had put it after it was stopped. |
| `progress` | After a restore, a drain wanted room for a VM that its host was known to lack, for as long as any host in the fleet had not reported. |
| `outcome` | A new policy made a lost VM seem to run until its host was next asked. A drain took it on meanwhile, and ended `partial`. |
| `progress` | Next week's schedule was refused for lack of the room that a cancelled drain was just giving up. |
| `rest` | A move whose source lost power had no outcome in the events until an operator booted or deleted its VM. |

## Local disks

A disk is a label and a version, which rises whenever its VM begins to run. The labels change by the real rules, and the real controller carries them. The first runs found [bug 960](bugs/bug-960-a-start-parts-a-vm-from-its-disk.md).
One run in a hundred had a rack's drain take a stopped VM from a host that was already safe. We allowed that: both copies are the same, and the VM depended on that host anyway.

## A long search after the fixes to 8d6a4501

363 of 16,492 runs failed, although the gate's own seeds passed. Most had one cause: a refused order took a checkpoint if any schedule was waiting. The search also found [bug 982](bugs/bug-982-a-stored-job-is-dropped.md) and [bug 984](bugs/bug-984-a-cancelled-order-to-an-old-agent.md).
Two rules were wrong: one did not know that a store which has lost nothing now resumes its schedules, and one blamed the controller for a boot that an operator had ordered on a liar's word.

## Wrong guesses

- About half of the first failures were the rules' own. Most came from a command that was repeated across a restore or an election, and so took effect later than the rules assumed.
- The first defects that it found were in the events, which had been added an hour before and had passed a lab test. Waiting for the store before a move looked harmless, and made every duration that had been worked out before the wait too long.

## Seeds that fail for no defect of the controller

These were traced at dd4ff6cf. The rules have not been changed for them.

| Seed | The rule says | What happened |
| --- | --- | --- |
| 220 | A drain was accepted without `--now`. | A leap of the clocks had opened another schedule's window 7 ms earlier, so the drain only finished a maintenance that had begun. The rule goes by the stored holds, which came 1 ms after the order. |
| 5000000872 | A drain is partial, and its hosts are empty. | One of the hosts had a VM in doubt. The rule counts only running VMs. |
| 8000001342 | A plan never ends, and no job is paused. | It needed room from a paused rollout's job, which the rule does not know of. The refusal says "1000h", and does not name that job. |
| 5000000608, 5000001498, 5000002036 | The run is killed. | At 31e32474 each passes alone, after two to three minutes of CPU. Two were sampled, and were searching for room. Ten seeds share a limit of five minutes. |
