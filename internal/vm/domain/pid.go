package domain

// HypervisorPid is that of the copy's QEMU, or zero if it has none.
func (c *Copy) HypervisorPid() int {
	n, _ := c.files.read() // which is gone once the copy has ended
	return n.QEMU.Pid
}
