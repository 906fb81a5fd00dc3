# Bug 5: an agent that misses its keepers vouches for their absence

**State:** fixed.

**How it showed.** An agent was restarted with another `run` directory, or after that directory had been cleared. Its VMs ran on, but were listed as `lost`. Ferry called the host
safe to power off, and `ferry vm start` booted second copies.

**The cause.** An empty directory was taken as proof that the host had no copy.

**The fix.** A new agent no longer depends on the directory (`agent/localvm/strays.go`).

- The kernel's table lists every TAP that Ferry has made, and a TAP lasts as long as its keeper. If one is left over after the adoptions, the agent looks for its keeper among
  the host's processes. It opens that keeper's socket through the kernel, which works after the file has been deleted, and adopts the copy. The keeper does nothing new, so
  those of 0.1.0 are found too.
- If libvirt runs a domain that has no note, the agent looks for its keeper likewise, has it write its note again, and replaces it.
- While a TAP has no keeper, or a domain's keeper that has no note is stuck, the agent answers nobody, and logs the way on. Its VMs are then `unknown`, and the host is not safe.
- A domain whose keeper and note are both gone is listed as unmanaged, as before. A move's source is no longer told that such a host has no copy, so a recovery needs `--fenced`.

Refusing to start was tried first. It was safe, but after a cleared directory the only way on was to kill the VMs.

**What it cost.** A new agent waits for the TAP of a killed copy to go, which takes as long as the kernel needs to free its memory.

**Tests.** `test/rundir_test.go`, and `TestADestinationNeverDeniesAVMThatLibvirtRunsThere` in `internal/agent`.

**An independent review found** two gaps, and both are mended.

- If the tunnel `ferry0` had been deleted as well, the new agent had a new table, and again saw no TAP. It now lists the host's devices, and asks each TAP's own program whether it is a port.
- If the directory was cleared under an agent that went on running, no request reached a domain's keeper any more. In mid-move the domain stayed paused on both hosts, and in doubt. A domain's keeper
  now puts its lock, its socket and its note back within a second (`vm/domain/files.go`). The test is `TestADomainMovesThoughItsRunDirectoriesAreClearedMeanwhile`.
