# Bug 770: the gate times routes under the race detector, beside other tests

**Fixed.** CI found it. `TestRoutesKeepThePromiseOnAThinLink` and `TestRoutesKeepThePromiseWhileAReflectorHasFewEndpoints` passed in `make test`, and then failed together under the race detector.
Of 80 routes each, 4 and 5 were late, by up to 46 and 231 ms. Both processes had real-time priority, and still recorded stalls, of up to 516 ms within one route.

**Cause.** That is inferred, since three runs under the detector at a load of 200 did not repeat it. The two processes stood still in the same run, so the machine did. The tests take off only stalls of over 100 ms,
and not the queue that a stall leaves on their thin link. The detector makes a stall likelier and dearer: three runs each took 103 to 121 s of CPU with it and 39 to 40 s without, and 930 MB against 180.
The machine's host supplies each page as it is first touched. Three other packages ran beside them, under the detector too.

**Fix.** No test's code, limit or workload has changed. `test/timed.txt` lists them, and `make test` runs them with nothing beside them. Their run under the detector has moved to `make test-long`, where it is alone too.
The gate now lints and compiles before its first test, and no longer beside the tests.

**Cost.** The gate takes a few minutes longer, and would miss a data race that only these tests reach. A stall of the machine's host can still fail them.
Putting them on a clock of their own would end that, but they exist to try the kernel's TCP on a shaped link. `pace_test.go` has the same cases on a model.
