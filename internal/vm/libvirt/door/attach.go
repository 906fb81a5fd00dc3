package door

import (
	"time"

	virt "github.com/digitalocean/go-libvirt"
)

// This file keeps a disk from coming back to a running domain on an image that has been superseded.

const attachDevice, attachDeviceFlags = 8, 160

// checkAttach passes any other call. It also passes one whose storage has stalled, since a share that the
// domain has left must hold up no attach, and libvirt waits for any other itself.
func (g guardedCall) checkAttach() error {
	device := deviceToPlug(g.call)
	if device == "" {
		return nil
	}
	verdict := make(chan error, 1)
	go func() { verdict <- g.images.CheckAttach(g.domain, device) }()
	select {
	case err := <-verdict:
		return err
	case <-time.After(storageTimeout):
		return nil
	}
}

// deviceToPlug returns the XML of a device that a call gives to a running domain. The rule for boots judges any other.
func deviceToPlug(call *frame) string {
	if !call.is(attachDevice) && !call.is(attachDeviceFlags) {
		return ""
	}
	arguments := call.arguments()
	arguments.domain()
	device := string(arguments.text())
	if call.is(attachDeviceFlags) && virt.DomainDeviceModifyFlags(arguments.number())&(virt.DomainDeviceModifyLive|virt.DomainDeviceModifyConfig) == virt.DomainDeviceModifyConfig {
		return ""
	}
	return device
}
