# Bug 2162: `--adopt-all` deletes a crashed transient domain's only definition

**State:** fixed.

**How it showed.** An independent review of libvirt's domains killed a transient domain's QEMU. After `ferry vm stop`, or one failed start, Ferry released the domain, and its definition was gone.

**Cause.** A deletion was inferred from two things: the domain had run on its host, and its record said `stopped`. But the controller also writes `stopped` for a domain that has crashed.

**Fix.** The host reports a deletion only if the keeper has noted a clean end. Forgetting the run at a crash was considered, but a keeper can die with its QEMU.

**Cost.** A transient domain whose keeper is of 29194079, or whose `/run` is full, keeps its record until `ferry vm release`.

**Test.** `TestOnlyADomainThatItsManagerHasDeletedIsReleased` now stops the crashed domain too, and failed without the fix.
