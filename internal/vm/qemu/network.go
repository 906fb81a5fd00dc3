package qemu

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/guesttap"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

// This file is the guest's NIC. QEMU has a TAP of its own, and package guesttap sees to it
// that no frame is in there while the guest is stopped.

// A network is the guest's TAP, and what the keeper has seen of the guest through it.
type network struct {
	arriving bool // the guest's next resume is its first on this host

	mu       sync.Mutex // for the goroutines in watch.go
	tap      *guesttap.TAP
	running  bool
	pausedAt time.Time
	warmUp   time.Duration
}

// netDevice describes the guest's NIC.
func netDevice(spec fleet.Spec) string {
	// A guest's route announces where it is, so the guest is not offered announcements of
	// its own. If it were, "announce-rounds" 0 would make QEMU free a timer as the guest
	// arrived, and crash on that timer at the guest's next reboot or poweroff.
	device := fmt.Sprintf("virtio-net-pci,netdev=net,mac=%v,rx_queue_size=1024,romfile=,guest_announce=off", spec.MAC)
	queues := spec.Guest.NetQueues
	if queues > 0 {
		// Whether QEMU could offer UDP fragmentation depends on the host's kernel.
		device += fmt.Sprintf(",host_mtu=%d,guest_ufo=off,host_ufo=off", spec.Network.OrDefault().MTU)
	}
	if spec.Guest.NoTunnelOffloads {
		device += ",host_tunnel=off,host_tunnel_csum=off,guest_tunnel=off,guest_tunnel_csum=off"
	}
	if queues > 1 {
		device += fmt.Sprintf(",mq=on,vectors=%d", 2*queues+2)
	}
	return device
}

// connect makes the TAP for a QEMU that is about to start. A TAP serves only one QEMU, which
// leaves it with the queues and offloads that its guest chose.
func (n *network) connect(m hypervisor.Machine) error {
	queues := m.Spec.Guest.NetQueues
	tap, err := guesttap.New(m.TAP, guesttap.Options{Queues: max(queues, 1), Offloads: queues > 0})
	if err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.tap != nil {
		n.tap.Close()
	}
	n.tap = tap
	return nil
}

const vhostDevice = "/dev/vhost-net"

// addNetdev gives QEMU the TAP, and vhost-net if the host has it. The guest cannot tell, so it
// may move between hosts that differ. vhost-net writes to the guest's memory through QEMU's
// own mapping, where tracking sees it.
func (c *CommandLine) addNetdev(g fleet.Guest, tap *guesttap.TAP) {
	var queues, vhosts []string
	for _, queue := range tap.Queues() {
		queues = append(queues, fmt.Sprint(c.lend(queue)))
		if g.Accelerator != fleet.KVM || g.NetQueues == 0 {
			continue
		}
		if vhost, err := os.OpenFile(vhostDevice, os.O_RDWR, 0); err == nil {
			vhosts = append(vhosts, fmt.Sprint(c.Pass(vhost)))
		}
	}
	netdev := "tap,id=net,fds=" + strings.Join(queues, ":")
	if len(vhosts) == len(queues) {
		netdev += ",vhost=on,vhostfds=" + strings.Join(vhosts, ":")
	}
	c.Add("-netdev", netdev)
}

func (d *driver) FramesWait() bool { return d.network.tap.FramesWait() }

// pause has halt stop the guest, once every frame that the guest has not received is in the port.
func (n *network) pause(halt func() error) error {
	n.tap.Hold()
	if !n.tap.Drain(hypervisor.AnswerTimeout) {
		return errors.New("the guest has not taken the frames that wait for it; check whether its host is overloaded")
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.running = false
	err := halt()
	n.pausedAt = time.Now()
	return err
}

// resume has cont start the guest, and then gives it its frames. The lock makes the witness
// hear of the resume before it hears of the guest's first frame.
func (n *network) resume(cont func() error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := cont(); err != nil {
		return err
	}
	n.running = true
	if n.arriving {
		n.arriving = false
		n.tap.TimeAnswers()
		go n.measureWarmUp()
	}
	n.tap.Release()
	return nil
}
