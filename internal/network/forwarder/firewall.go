package forwarder

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/network/guesttap"
)

// Other hosts take VXLAN from this host's address. Any process here could send that from an ordinary
// socket, and so could a guest whose packets this host masquerades. The first rule below stops both.
// Any process could also bind a socket to a VM's port, or to its guest's TAP, and broadcast into it. The second stops that.
// A guest or a container whose packets this host routes could pose as another host. The third stops that. It spares
// what a bridge passes on, which br_netfilter shows to the same hook.
//
//	table inet ferry {
//		chain tunnel_only {
//			type filter hook postrouting priority 300
//			udp dport 4789 ip saddr SELF iifname != "ferry0" counter drop
//			oifgroup 4789 counter drop
//		}
//		chain routed {
//			type filter hook forward priority 300
//			udp dport 4789 meta oifkind != "bridge" fib saddr . iif oif 0 counter drop
//		}
//	}
//
// At the first hook, a packet that a tunnel has just made counts as coming from the tunnel's device. What the programs
// deliver to a port passes no hook. So the rules ask nothing of the programs, and those of an earlier agent pass
// them too. Like the programs, they outlast the agent.
//
// The operator's own VXLAN may have that port instead. See strictness.
const (
	firewallTable    = "ferry"
	firewallChain    = "tunnel_only"
	routedChain      = "routed"
	firewallPriority = 300 // after source NAT
	firewallHandle   = 3   // a new table numbers its chains 1 and 2, and then its rules

	portGroup = guesttap.Group
)

// A firewall keeps those rules in the network namespace in which it was opened. It is not safe for concurrent use.
type firewall struct {
	socket *os.File
	self   netip.Addr

	wanted, installed strictness
}

// strictness says how much VXLAN the firewall drops.
type strictness int

const (
	// allowAll is for a fleet in which no tenant has a network of Ferry's, and so nothing can be forged.
	allowAll strictness = iota

	// allowDevices is for a host whose own tunnel is down. Only root can make another.
	allowDevices

	allowOwnTunnel
)

func openFirewall(self netip.Addr) (*firewall, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_NETFILTER)
	if err != nil {
		return nil, fmt.Errorf("open nftables: %w", err)
	}
	return &firewall{socket: os.NewFile(uintptr(fd), "nftables"), self: self}, nil
}

// want changes the rules at once, if they differ. After a failure, keep tries again.
func (w *firewall) want(rules strictness) {
	if w.wanted = rules; rules != w.installed {
		_ = w.install()
	}
}

func (f *Forwarder) keepFirewall() error {
	f.mending.Lock()
	defer f.mending.Unlock()
	return f.firewall.keep()
}

func (w *firewall) close() {
	if w != nil {
		w.socket.Close()
	}
}

// keep puts the rules back if they have gone, as they do when the host's own firewall is reloaded.
func (w *firewall) keep() error {
	handle := attribute(unix.NFTA_RULE_HANDLE, binary.BigEndian.AppendUint64(nil, firewallHandle))
	if w.installed == w.wanted && w.exchange(nftMessage(unix.NFT_MSG_GETRULE, 0, text(unix.NFTA_RULE_TABLE, firewallTable), text(unix.NFTA_RULE_CHAIN, firewallChain), handle)) == nil {
		return nil
	}
	return w.install()
}

// install replaces the table in one step.
func (w *firewall) install() error {
	const udpDestination, ipSource = 2, 12
	const metaInputKind, metaOutputKind = 26, 27 // NFT_META_IIFKIND and NFT_META_OIFKIND
	device := make([]byte, unix.IFNAMSIZ)        // by name, or a saved copy of the rules could not be loaded at boot
	copy(device, tunnelName)
	table := text(unix.NFTA_TABLE_NAME, firewallTable)
	chain := func(name string, hook uint32) []byte {
		return nftMessage(unix.NFT_MSG_NEWCHAIN, unix.NLM_F_CREATE, text(unix.NFTA_CHAIN_TABLE, firewallTable), text(unix.NFTA_CHAIN_NAME, name), text(unix.NFTA_CHAIN_TYPE, "filter"),
			nested(unix.NFTA_CHAIN_HOOK, number(unix.NFTA_HOOK_HOOKNUM, hook), number(unix.NFTA_HOOK_PRIORITY, firewallPriority)))
	}
	rule := func(chain string, verdict uint32, expressions ...[]byte) []byte {
		return nftMessage(unix.NFT_MSG_NEWRULE, unix.NLM_F_CREATE|unix.NLM_F_APPEND, text(unix.NFTA_RULE_TABLE, firewallTable), text(unix.NFTA_RULE_CHAIN, chain),
			nested(unix.NFTA_RULE_EXPRESSIONS, append(expressions, expression("counter"), decide(verdict))...))
	}
	isVXLAN := slices.Concat(
		loadMeta(unix.NFT_META_NFPROTO), compare(unix.NFT_CMP_EQ, []byte{unix.NFPROTO_IPV4}),
		loadMeta(unix.NFT_META_L4PROTO), compare(unix.NFT_CMP_EQ, []byte{unix.IPPROTO_UDP}),
		loadPayload(unix.NFT_PAYLOAD_TRANSPORT_HEADER, udpDestination, 2), compare(unix.NFT_CMP_EQ, binary.BigEndian.AppendUint16(nil, vxlanPort)),
	)
	forgedSource := rule(routedChain, drop, isVXLAN, loadMeta(metaOutputKind), compare(unix.NFT_CMP_NEQ, []byte("bridge\x00")), loadWayBack(), compare(unix.NFT_CMP_EQ, make([]byte, 4)))
	forgedTunnel := rule(firewallChain, drop, isVXLAN,
		loadPayload(unix.NFT_PAYLOAD_NETWORK_HEADER, ipSource, 4), compare(unix.NFT_CMP_EQ, w.self.AsSlice()),
		loadMeta(unix.NFT_META_IIFNAME), compare(unix.NFT_CMP_NEQ, device),
	)
	intoAPort := rule(firewallChain, drop, loadMeta(unix.NFT_META_OIFGROUP), compare(unix.NFT_CMP_EQ, binary.NativeEndian.AppendUint32(nil, portGroup)))
	var rules []byte
	switch w.wanted {
	case allowAll:
		rules = intoAPort
	case allowDevices:
		otherTunnel := rule(firewallChain, accept, isVXLAN, loadMeta(metaInputKind), compare(unix.NFT_CMP_EQ, []byte("vxlan\x00")))
		rules = slices.Concat(intoAPort, otherTunnel, forgedTunnel, forgedSource)
	case allowOwnTunnel:
		rules = slices.Concat(forgedTunnel, intoAPort, forgedSource)
	}
	err := w.exchange(nftBatch(
		nftMessage(unix.NFT_MSG_NEWTABLE, unix.NLM_F_CREATE, table), // so that there is one to delete
		nftMessage(unix.NFT_MSG_DELTABLE, 0, table),
		nftMessage(unix.NFT_MSG_NEWTABLE, unix.NLM_F_CREATE, table),
		chain(firewallChain, unix.NF_INET_POST_ROUTING), chain(routedChain, unix.NF_INET_FORWARD),
		rules,
	))
	if err != nil {
		return fmt.Errorf("keep other processes out of tenants' networks: %w (the kernel needs the modules nf_tables and nft_fib_inet)", err)
	}
	w.installed = w.wanted
	return nil
}

// exchange sends messages, and returns the errors in the answers. The kernel has answered when the send returns.
func (w *firewall) exchange(messages []byte) error {
	return withFD(w.socket, func(fd int) (refusals error) {
		if err := unix.Sendto(fd, messages, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
			return err
		}
		buffer := make([]byte, 4096)
		for {
			n, _, err := unix.Recvfrom(fd, buffer, unix.MSG_DONTWAIT)
			if errors.Is(err, unix.EAGAIN) {
				return refusals
			}
			if err != nil {
				return err
			}
			answers, err := syscall.ParseNetlinkMessage(buffer[:n])
			refusals = errors.Join(refusals, err)
			for _, answer := range answers {
				if answer.Header.Type == unix.NLMSG_ERROR {
					refusals = errors.Join(refusals, unix.Errno(-int32(binary.NativeEndian.Uint32(answer.Data))))
				}
			}
		}
	})
}

// The rest encodes the messages of linux/netfilter/nf_tables.h.

func nftBatch(messages ...[]byte) []byte {
	mark := func(kind uint16) []byte {
		return netlinkMessage(kind, 0, []byte{unix.AF_UNSPEC, unix.NFNETLINK_V0, 0, unix.NFNL_SUBSYS_NFTABLES})
	}
	return slices.Concat(mark(unix.NFNL_MSG_BATCH_BEGIN), slices.Concat(messages...), mark(unix.NFNL_MSG_BATCH_END))
}

func nftMessage(kind, flags uint16, attributes ...[]byte) []byte {
	header := []byte{unix.NFPROTO_INET, unix.NFNETLINK_V0, 0, 0}
	return netlinkMessage(unix.NFNL_SUBSYS_NFTABLES<<8|kind, flags, append(header, slices.Concat(attributes...)...))
}

func netlinkMessage(kind, flags uint16, body []byte) []byte {
	header, _ := binary.Append(nil, binary.NativeEndian, unix.NlMsghdr{Len: uint32(unix.SizeofNlMsghdr + len(body)), Type: kind, Flags: unix.NLM_F_REQUEST | flags})
	return append(header, body...)
}

func attribute(kind uint16, value []byte) []byte {
	header, _ := binary.Append(nil, binary.NativeEndian, unix.NlAttr{Len: uint16(unix.SizeofNlAttr + len(value)), Type: kind})
	return slices.Concat(header, value, make([]byte, -len(value)&3))
}

func nested(kind uint16, inner ...[]byte) []byte {
	return attribute(unix.NLA_F_NESTED|kind, slices.Concat(inner...))
}
func text(kind uint16, s string) []byte { return attribute(kind, append([]byte(s), 0)) }
func number(kind uint16, n uint32) []byte {
	return attribute(kind, binary.BigEndian.AppendUint32(nil, n))
}

func expression(name string, attributes ...[]byte) []byte {
	return nested(unix.NFTA_LIST_ELEM, text(unix.NFTA_EXPR_NAME, name), nested(unix.NFTA_EXPR_DATA, attributes...))
}

func loadMeta(key uint32) []byte {
	return expression("meta", number(unix.NFTA_META_KEY, key), number(unix.NFTA_META_DREG, unix.NFT_REG_1))
}

func loadPayload(header, offset, size uint32) []byte {
	return expression("payload", number(unix.NFTA_PAYLOAD_DREG, unix.NFT_REG_1), number(unix.NFTA_PAYLOAD_BASE, header), number(unix.NFTA_PAYLOAD_OFFSET, offset), number(unix.NFTA_PAYLOAD_LEN, size))
}

// loadWayBack loads the index of the interface on which the packet came, or zero if no route to its source leads there.
func loadWayBack() []byte {
	return expression("fib", number(unix.NFTA_FIB_DREG, unix.NFT_REG_1), number(unix.NFTA_FIB_RESULT, unix.NFT_FIB_RESULT_OIF), number(unix.NFTA_FIB_FLAGS, unix.NFTA_FIB_F_SADDR|unix.NFTA_FIB_F_IIF))
}

func compare(op uint32, value []byte) []byte {
	return expression("cmp", number(unix.NFTA_CMP_SREG, unix.NFT_REG_1), number(unix.NFTA_CMP_OP, op), nested(unix.NFTA_CMP_DATA, attribute(unix.NFTA_DATA_VALUE, value)))
}

const drop, accept = 0, 1 // NF_DROP and NF_ACCEPT

func decide(code uint32) []byte {
	verdict := nested(unix.NFTA_DATA_VERDICT, number(unix.NFTA_VERDICT_CODE, code))
	return expression("immediate", number(unix.NFTA_IMMEDIATE_DREG, unix.NFT_REG_VERDICT), nested(unix.NFTA_IMMEDIATE_DATA, verdict))
}
