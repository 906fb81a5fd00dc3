package doctor

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/network/forwarder"
	"github.com/tallowmere/ferry/internal/network/retransmit"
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
		finding("retransmission", fmt.Sprint("a packet that is lost in a pause is sent again after ", stream.HotRetransmitTimeout), tryRetransmission()),
		finding("TAP devices", "/dev/net/tun opens", openTun()),
		finding("forwarding", "VXLAN works, and the eBPF programs load", tryForwarder()),
		tunnelPort(),
	}
}

func tunnelPort() Finding {
	err := forwarder.CheckPortIsFree()
	if err != nil {
		err = warnf("%v, so this host takes only domains on your own networks; for tenants' networks, give that device another port", err)
	}
	return finding("VXLAN port", "no other device has it", err)
}

// tryTracking goes beyond what the kernel says that it can do, since a security policy may refuse some of that.
// An agent that finds no tracking at all takes only domains, which need none.
func tryTracking() error {
	if err := memory.Supported(); err != nil {
		return warnf("this host takes only libvirt's domains: %w", err)
	}
	return memory.TestTracking()
}

func tryRetransmission() error {
	backport, err := retransmit.Backport()
	if err == nil {
		defer backport.Close()
		err = retransmit.Try(stream.HotRetransmitTimeout)
	}
	if err != nil {
		return warnf("a packet that is lost in a pause adds 200ms to it: %w; give the routes between hosts `rto_min 20ms`", err)
	}
	return nil
}

// hugePages never fails: without them, guests are only slower.
func hugePages() Finding {
	if err := memory.TestHugePages(); err != nil {
		return finding("huge pages", "guests get none, because "+err.Error(), nil)
	}
	return finding("huge pages", "guests get them, because the kernel tracks writes to them exactly", nil)
}

// Fit is Kernel as one error, or nil. It is for a lab, whose stand-ins need write tracking.
func Fit() error {
	err := memory.Supported()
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
		defer f.Close()
		return f.TryTunnel()
	})
}
