package test

import (
	"flag"
	"fmt"
	"math"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/namespace"
)

// loseAgentsPackets has a node's link drop, at random, a share of what agents' APIs send to it.
func (l *lab) loseAgentsPackets(node string, share float64) {
	const (
		protocolOffset, sourcePortOffset = 23, 34 // in a frame with IPv4 and no options
		pass, drop                       = 0, 2   // TC_ACT_OK and TC_ACT_SHOT
	)
	program := must.Get(ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SchedCLS, License: "Apache-2.0", Instructions: asm.Instructions{
		asm.Mov.Reg(asm.R6, asm.R1),
		asm.LoadAbs(protocolOffset, asm.Byte),
		asm.JNE.Imm(asm.R0, unix.IPPROTO_TCP, "pass"),
		asm.LoadAbs(sourcePortOffset, asm.Half),
		asm.JNE.Imm(asm.R0, fleet.AgentPort, "pass"),
		asm.FnGetPrandomU32.Call(),
		asm.And.Imm(asm.R0, math.MaxUint16),
		asm.JGE.Imm(asm.R0, int32(share*(math.MaxUint16+1)), "pass"),
		asm.Mov.Imm(asm.R0, drop),
		asm.Return(),
		asm.Mov.Imm(asm.R0, pass).WithSymbol("pass"),
		asm.Return(),
	}}))
	defer program.Close()
	network := must.Get(os.Open(fmt.Sprintf("/proc/%d/ns/net", l.pid(node))))
	defer network.Close()
	must.Do(l.t, namespace.Inside(network, func() error {
		index := must.Get(net.InterfaceByName("eth0")).Index
		hook := &netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: index, Parent: netlink.HANDLE_CLSACT, Handle: netlink.MakeHandle(0xffff, 0)}}
		if err := netlink.QdiscAdd(hook); err != nil && !os.IsExist(err) {
			return err
		}
		return netlink.FilterReplace(&netlink.BpfFilter{
			FilterAttrs: netlink.FilterAttrs{LinkIndex: index, Parent: netlink.HANDLE_MIN_INGRESS, Handle: 1, Priority: 1, Protocol: unix.ETH_P_ALL},
			Fd:          program.FD(), DirectAction: true,
		})
	}))
}

var lossFor = flag.Duration("loss-for", 15*time.Second, "how long both controllers lose packets")

// At this share, a leader that goes by one finding yields about once a minute.
func TestNoLeaderYieldsForLossThatBothControllersSuffer(t *testing.T) {
	const share = 0.4
	l := newLab(t, strings.ReplaceAll(cutRack, "hosts_per_rack: 2", "hosts_per_rack: 3")).up()
	l.ferry("drain", "r0", "--bandwidth", "8Mbit", "--deadline", "1h", "--detach") // a busy leader is quickest to yield
	for _, controller := range []string{"controller0", "controller1"} {
		l.loseAgentsPackets(controller, share)
	}
	time.Sleep(*lossFor)
	silences := func() int { return l.countInLogs("controller*", `"answers":false`) }
	l.until("the loss has silenced a host", func() bool { return silences() > 0 })
	if yields := l.countInLogs("controller*", "yielding the lead"); yields > 0 {
		t.Errorf("the lead was yielded %d times", yields)
	}
	t.Logf("hosts fell silent %d times", silences())
}
