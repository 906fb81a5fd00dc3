# Bug 1218: a CPU feature that the guest lacks is required

**State:** fixed.

An independent review gave a domain its host's CPU less one feature. Ferry replaced the whole `<cpu>` by the host's, and refused a destination that lacked that feature.
The features that the definition disables or forbids are now taken out. Those that QEMU drops along with one of them are still required.

**Test.** `TestAGuestWithItsHostsCPUNeedsNoFeatureThatItTurnsOff`.
