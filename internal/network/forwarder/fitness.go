package forwarder

import (
	"cmp"
	"errors"
	"net"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"

	"github.com/tallowmere/ferry/internal/fleet"
)

// fitness is whether the host could carry a new VM's packets when it last looked.
type fitness struct {
	way    underlay
	broken error
}

// CheckPorts fails if the host could not carry the packets of new ports, because of its MTU or its
// tunnel. It is not for a port that exists, so that a running VM is never cut off by a check.
func (f *Forwarder) CheckPorts(nics []fleet.NIC) (err error) {
	if len(nics) > 0 {
		f.needsTunnel.Store(true)
	}
	now := f.becomeFit()
	for _, nic := range nics {
		err = cmp.Or(err, now.broken, f.checkMTU(now.way, nic))
	}
	return err
}

// CheckTunnel fails if a port here lacked its tunnel when the host last looked, and that could not be mended.
func (f *Forwarder) CheckTunnel() error {
	for range f.connected.Range {
		return f.lastFault()
	}
	return nil
}

func (f *Forwarder) lastFault() error {
	if last := f.fitness.Load(); last != nil {
		return last.broken
	}
	return nil
}

// CheckTunnel is the Forwarder's, for a port that was made some time ago. It never waits.
func (p *Port) CheckTunnel() error { return p.f.lastFault() }

// becomeFit mends the tunnel, and notes whether the host is then fit.
func (f *Forwarder) becomeFit() *fitness {
	f.mending.Lock()
	defer f.mending.Unlock()
	way, err := f.findUnderlay()
	now := &fitness{way, errors.Join(err, f.keepTunnel())}
	f.fitness.Store(now)
	return now
}

// keepOwnTAPs leaves other ports alone: their interfaces are their owners' to set down or take away.
func (f *Forwarder) keepOwnTAPs() (err error) {
	for _, connected := range f.connected.Range {
		port := connected.(*Port)
		link, gone := f.links.LinkByIndex(int(port.ifindex))
		if gone != nil || !isOwnTAP(link) {
			continue
		}
		if failure := f.keepAttached(link, f.kernel.FromVm); failure != nil && !port.hasVanished() {
			err = errors.Join(err, failure)
		}
	}
	return err
}

// keepAttached brings a device up again, and puts its program back, if somebody has undone either.
func (f *Forwarder) keepAttached(link netlink.Link, program *ebpf.Program) error {
	if attached, err := f.hasProgram(link); err != nil || attached && isUp(link) {
		return err
	}
	return attach(f.links, link, program)
}

func isUp(link netlink.Link) bool { return link.Attrs().Flags&net.FlagUp != 0 }

func (f *Forwarder) hasProgram(link netlink.Link) (bool, error) {
	filters, err := wholeDump(func() ([]netlink.Filter, error) { return f.links.FilterList(link, netlink.HANDLE_MIN_INGRESS) })
	return slices.ContainsFunc(filters, func(filter netlink.Filter) bool {
		program, isProgram := filter.(*netlink.BpfFilter)
		return isProgram && program.Name == filterName
	}), err
}
