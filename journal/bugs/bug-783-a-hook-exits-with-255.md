# Bug 783: a move hook that exits with 255 is called again and again

**Fixed.** An independent review of the connector to libvirt saw it once. In a lab, a `prepare` that exited with 255 was called eight times for one move.

**Cause.** Every code from 128 up counted as a signal.

**Fix.** Only 129 to 192 do.

**Cost.** A hook that wants a retry after `ssh` has failed must exit with 75, as the manual says.

**Test.** A case in `movehook_test.go`.
