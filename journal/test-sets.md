# Three sets of tests

`make check` needs only Go, `make test` covers every promise on two cores, and `make test-all` is everything. Two lists divide the tests, and
each list both selects one set and is skipped by the other, so no test can fall between them.

## The problem

`make test` ran everything. That took 13 minutes on 32 cores, and on two cores labs run one at a time. There was no quick check, generating
code needed protoc, and nothing noticed generated code that was out of date or an error that was ignored.

## How a test gets into a set

| Option | |
| --- | --- |
| `testing.Short` and `t.Skip` | Not built. A skipped test looks the same whether or not anything else runs it. |
| Build tags | Not built. They work by file, and the labs that `make test` needs are rows of tables. |
| **Lists of names, given to `-run` and to `-skip`** | Chosen. A new lab test is in `make test-all`, and a new unit test in `make check`, with no entry. |

A test checks that each listed test exists. It cannot check the names of subtests, so a renamed row moves to `make test-all` unnoticed.
Nor does anything notice an unlisted unit test that needs root, as long as `make check` is run by root. We found the list by running the unit
tests as `nobody`, with only `go`, `sh`, `cat`, `cp` and `sleep` on the path.

## Measured

On a 32-vCPU Xeon VM that other work was loading:

| | |
| --- | --- |
| `make check`, with the tools built and few test results cached | 30 to 50 s, most of it the store's tests and the handover's exploration |
| Building buf, once | 49 s, and 190 s of CPU time. So `make test` does not include the linters. |
| `make test` on two cores, from an empty build cache | 18.3 minutes while the machine's load was 40 to 310, and 12.6 minutes while it was 40 to 125. The other work shared those cores. |
| The same at a0b903e, with a warm build cache, and the other work on other cores | 29.5 minutes. It passed, and so did the README's demo. |

## Two sets are not in CI yet

`make test-all` runs the tests on [real hosts](real-hosts.md), and `.ci/run` does not. Each of them had passed only once or twice when this was decided, and one had lost requests in two runs of
three, for a reason that was never confirmed. CI must not fail by chance, and must end within 45 minutes. They should join it once repeated runs on a quiet machine have shown both.

The million steps of [the simulation](../docs/simulation.md) are also left to `make test-all`. Any change to the controller reshuffles its 10,000 runs, and about one run in 1,500 then
fails, mostly on a rule that is too strict. That is a search for defects, and not yet a gate. `make check` plays twenty of the runs.

## What errcheck found

It reported 589 calls, 373 of them outside tests. Most were `Close` and printing. Tests and `Close` are exempt, and `tools/errcheck-exclude.txt`
gives the reason for each other exemption.

No ignored error broke a promise. Three lab commands exited 0 when their JSON could not be written. A damaged record of revocations and a failed
metrics server were not logged. A QEMU whose banner could not be read was reported as version 0.0.

## A shorter gate

`.ci/run` had grown to 38 minutes. `go test` counts a lab test's wait for its cores, so each now logs how long it really ran. On 32 vCPUs that other work was loading:

| Part | Cost | What was done |
| --- | --- | --- |
| The linters and the simulation | 2 minutes, before any test | They run beside `make test`, at nice 19. So does the compiling for the race detector. |
| Unit tests | three runs of `go test`, each waiting for its slowest package | One run. |
| The race detector | 10 minutes: `cli` over 600 s, `jobs` 230, `job` 207, `forwarder` 145, `store` 137 | Those five run under it in `make test-long`. |
| `TestFaultsWithLinuxGuests` | 22 labs, each of 50 to 90 s on 7.5 cores | The gate keeps two. |
| `TestFaultMatrix` and the cuts that never end | 80 labs, and over 6,000 core-seconds | The gate keeps the five that `make test` runs. |
| Five other lab tests | 310 to 1,670 core-seconds each | `make test-long`. |
| The audit | 4 minutes, alone | `make test-long`. |

Two things were considered and not built. **Sharing fleets between tests** would save the two or three seconds in which a lab boots, of the ten to thirty that a test takes, and nearly every test kills or cuts part of its fleet.
**Giving each lab two cores in place of three** would fill the machine, and starved labs are how the gate has failed by chance.

**The gate now takes 22.5 minutes, and misses its mark of 20.** That was one run of 1026bc8a, on an idle 32-vCPU EPYC machine with a warm build cache: 4.3 minutes of unit tests, 2.7 of core labs,
3.7 under the race detector and 11.8 of other labs. The next thing to try is to start the longest packages and labs first, since each stage ends by waiting for a straggler.

## Two failures outside the gate

Both were seen on 1026bc8a, with cores to spare. Neither test was changed.

- **The audit's story `rounds-restarts` broke P57 seven times.** Each VM was paused 1.4 to 3 s before the start of its job's window. That was [bug 229](bugs/bug-229-a-late-request-puts-the-clock-back.md).
- **`TestBetweenVersionsARackDrains` lost 1 request of 10,696.** It had passed twice. A control run on one version had also lost one request, in a domain's move. That was [bug 260](bugs/bug-260-a-domain-swallows-two-frames.md).

## The gate of 0.2

New features had brought the gate back to 27 to 33 minutes. A timeline of the labs showed that only two ran at a time for about four minutes: eleven tables' parents lacked `t.Parallel`.

| Stage | Before | After | What changed |
| --- | --- | --- | --- |
| Unit tests | 5.5 min | 3.7 | The slowest packages start first, five at a time in place of four. |
| Core labs and the race detector | 8.6 | 5.5 | Two more packages of over two minutes run under the detector in `make test-long`. |
| Other labs | 18.2 | 13.3 | The tables share the machine. Ten labs of over 180 core-seconds went to `make test-long`. |

**That is 22.6 minutes, and misses the mark of 20.** Each column is one run, and the first includes two minutes of a stall. One of the ten labs was long because of [a bug](bugs/bug-397-a-refusing-host-is-preferred.md).

On two cores `make test` took 36 minutes. Its one failure was a planted bug that no longer compiled, which is fixed.

## A gate of 49 minutes

The gate had 624 labs. It took 18 minutes up to the end of the core labs, 7 under the race detector, and 25 for the other labs. **The gains below are estimates:** no whole run had been made when this was written.

| Change | Expected gain |
| --- | --- |
| Most packages ran with and without the race detector. Now only seven run without it, one at a time and beside the others. | 5 to 7 minutes |
| The linters, the compilers and the simulation run side by side. | 2 to 3 minutes |
| The libvirt hosts of a lab boot side by side. Each took 2.5 to 3 s, most of it libvirt's look at QEMU, and about 300 labs have two. | 1 minute |

Ten labs run at a time, so each second that every lab takes is a minute of the gate. These were looked at and left:

| Lead | What was found |
| --- | --- |
| Idle daemons | In 15 s of an idle lab, the store's leader took 16% of a core, each other member 8%, each controller 5% and each agent 1%. The profiles show Raft's messages and the reads for the controllers' lease, and no waste in one place. Slower rounds would delay a failover. |
| The order of labs | 594 of the 624 reserve under four cores, and none twelve, so large ones do not hold the others up. |
| Fewer cores for each lab | Two libvirt labs used about 1.4 cores each, of the three that they reserve. Twelve at a time would save four minutes, but starved labs are how the gate fails by chance. |
| One run for the core labs and the others | `-skip` cannot leave a table out and keep five of its rows. |

`TestVMsThatCannotConvergeHoldUpNoOthers` failed once when it shared four cores with another lab: its agents did not answer for seconds. Alone it kept those cores 95% busy, and it reserved 3.3.
A lab with over eight VMs now reserves up to three more.
