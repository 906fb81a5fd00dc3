# The lab cleans up by not being able to leak

**Decision.** The whole lab runs inside its own process, mount and network namespaces. When its first process ends, the
kernel removes everything else, so the lab needs no clean-up code.

**Problem.** A lab makes hundreds of processes, namespaces, links and eBPF programs. They must all go after a pass, a
failure, Ctrl-C or `kill -9`, and the lab must never end a process that is not its own. Keepers outlive their agents on
purpose, so walking the lab's children would miss them.

**Options.** Only the last was built.

- *Write down what was made, and undo it.* A killed lab leaves the list behind for the next one, which must then trust
  old pids.
- *A control group.* It finds the processes, but not mounts or named namespaces, and its two versions differ.
- *Process, mount and network namespaces around the whole lab.* When process 1 ends, the kernel kills the rest, and
  nothing that was wired has a name outside. There is no clean-up code to get wrong.

Process 1 only reaps orphans. The lab itself cannot be process 1, because reaping every child would take the exit statuses
for which the lab waits. Process 1 holds a POSIX lock on a file in the lab's directory, and `F_GETLK` tells `ferry lab down`
its pid, so there is no pid file to go stale. A socket ties the lab to the command that started it, until `lab up` has said
that it is ready.

**Figures**, on a busy 32-core machine. The demo's fleet is ready in 0.9 s, and `lab down` takes 0.2 s. `rack-slice` was
ready in 45 s, of which 6.5 s went on writing 120,000 VMs to the ledger, and took 62 GiB at its peak.

**Where the control VM goes.** The control VM never moves, and shows the noise in the measurements. It should suffer what
bystanders suffer, so it shares a host link with arriving moves, on a host that is given 16 MiB more for it. It must not die
of a fault or be drained, so if a scenario could strike any host, it gets a host of its own. It then shows only the machine's
noise.

**Wrong guesses.**

- That a daemon which answers `/healthz` is ready. The port opened before the first check was added, and the first run
  created VMs on a host that had not registered. A daemon with no checks yet now says that it is starting.
- That every step gets an answer. With the controllers gone for good, a move ended properly, but the run waited until the
  deadline and then reported the move as late. The lab now takes such an outcome from the hosts.
