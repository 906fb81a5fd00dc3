# Bug 400: a guest stays paused because QEMU refused one resume

Fixed. `TestAGuestRunsAgainWithoutLibvirtOnceAReaderHasLeftItsImage` checks it.

**How it showed.** `TestACommandLosesNoGuestAfterLibvirtAndTheKeeperHaveDiedInThePause` failed once: QEMU's disk stayed inactive for a minute. The guest's console and its image were last written before the pause, so the guest had not run.

**The cause.** When libvirtd dies in the pause, the keeper resumes the guest at QEMU's monitor. It sent one `cont`, and gave the monitor up whatever came of that.
QEMU refuses a `cont` if it cannot take its image's lock back, and any reader holds that off. The test itself polls with `qemu-img info`, as a monitoring script might. The guest then stayed paused until libvirtd came back.

The failed run has no record of QEMU's answer, so the collision is inferred. A reader that holds the image on purpose gives the same failure.

**The fix.** The keeper keeps the monitor, and tries again, until the disks are active. That also keeps the next libvirtd from giving QEMU a command on which it would abort.
