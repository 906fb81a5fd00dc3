package doctor

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"github.com/tallowmere/ferry/internal/network/forwarder"
	"github.com/tallowmere/ferry/internal/system/namespace"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// Kernel checks what a host needs in order to run and move VMs.
func Kernel() []Finding {
	if os.Geteuid() != 0 {
		return []Finding{finding("user", "", errors.New("this command needs root, to create network devices and load eBPF programs\n  try: the same command under sudo"))}
	}
	return []Finding{
		finding("write tracking", "the kernel finds a VM's dirty pages", tryTracking()),
		hugePages(),
		finding("TAP devices", "/dev/net/tun opens", openTun()),
		finding("forwarding", "VXLAN works, and the eBPF programs load", tryForwarder()),
	}
}

// tryTracking goes beyond what the kernel says that it can do, since a security policy may refuse some of that.
func tryTracking() error { return memory.TestTracking() }

// hugePages never fails: without them, guests are only slower.
func hugePages() Finding {
	if err := memory.TestHugePages(); err != nil {
		return finding("huge pages", "guests get none, because "+err.Error(), nil)
	}
	return finding("huge pages", "guests get them, because the kernel tracks writes to them exactly", nil)
}

// Fit is Kernel as one error, or nil.
func Fit() (err error) {
	for _, f := range Kernel() {
		if !f.OK {
			err = errors.Join(err, fmt.Errorf("%s: %s", f.Check, f.Detail))
		}
	}
	return err
}

func openTun() error {
	tun, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
	if err != nil {
		return fmt.Errorf("%w (try modprobe tun)", err)
	}
	return tun.Close()
}

func tryForwarder() error {
	return namespace.Fresh(func() error {
		f, err := forwarder.Open(netip.MustParseAddr("192.0.2.1"))
		if err != nil {
			return err
		}
		return f.Close()
	})
}
