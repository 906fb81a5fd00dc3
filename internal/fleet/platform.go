package fleet

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// CheckCPUFlags fails if the guest's CPU has a flag with which it could not move, or not safely.
// Under KVM no named model has any of them by itself.
func (g Guest) CheckCPUFlags() error {
	var on []string
	for _, flag := range strings.Split(g.CPU, ",")[1:] {
		name, value, _ := strings.Cut(strings.TrimPrefix(flag, "+"), "=")
		if !slices.Contains([]string{"off", "no", "false", "n"}, value) {
			on = append(on, name)
		}
	}
	for _, nesting := range []string{"vmx", "svm"} {
		if slices.Contains(on, nesting) {
			return fmt.Errorf("a guest with the CPU flag %s can run guests of its own, and tracking may miss what the CPU then writes to its memory; leave the flag out", nesting)
		}
	}
	if slices.Contains(on, "invtsc") && !slices.Contains(on, "tsc-frequency") {
		return errors.New("QEMU cannot move a guest with the CPU flag invtsc unless its clock's rate is fixed; leave the flag out, or add tsc-frequency=HERTZ")
	}
	return nil
}

// HasTunnelOffloads reports whether the guest's machine type offers UDP tunnel offloads wherever
// the host's kernel has them. A guest that took them could not move to a host with an older kernel.
func (g Guest) HasTunnelOffloads() bool {
	version := make([]int, 2)
	_, err := fmt.Sscanf(g.Machine, "pc-q35-%d.%d", &version[0], &version[1])
	return err == nil && slices.Compare(version, []int{10, 2}) >= 0
}
