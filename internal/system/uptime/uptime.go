// Package uptime reads the time since the machine booted. Nobody can set that clock, and it
// survives the restart of a process.
//
// Two readings can be compared only if they are from the same boot.
package uptime

import (
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Now is how long ago the machine booted.
func Now() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // every kernel has this clock
	return time.Duration(now.Nano())
}

// Boot is the kernel's ID for this boot, or empty if that cannot be read.
func Boot() string { return boot() }

var boot = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
})
