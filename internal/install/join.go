package install

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"github.com/tallowmere/ferry/api/client"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/pki/enroll"
)

// A Join is one machine's or person's request for a certificate, checked and ready
// to send.
//
// Joining again, as after a certificate has expired, changes only the certificate and
// the settings that the operator states. Each other setting comes from the machine's
// configuration file or, if that is gone, from the host's record in the cluster.
type Join struct {
	Node
	Dir   string
	Again bool // Dir already has this daemon's configuration

	// OldAddr is the address that the daemon had, if the join changes it.
	OldAddr netip.Addr

	token enroll.Token
}

// PrepareJoin fills in what node leaves out, and finds mistakes while the token is
// still unspent. An empty dir means the usual one for the token's role.
func PrepareJoin(token enroll.Token, node Node, dir string) (j Join, err error) {
	node.Role = token.Role
	j = Join{Node: node, token: token}
	if j.Dir, err = homeOf(token.Role, dir); err != nil {
		return j, err
	}
	if err := errors.Join(j.chooseName(), j.keepSettings()); err != nil {
		return j, err
	}
	if !j.Addr.IsValid() {
		if j.Addr, err = addressFacing(token.Controllers[0]); err != nil {
			return j, err
		}
	}
	if err := cmp.Or(j.check(), j.checkMoveNetwork(node.MoveAddr != "")); err != nil {
		return j, err
	}
	if err := os.MkdirAll(CertsDir(j.Dir, j.Role), 0o700); err != nil {
		return j, fmt.Errorf("%w; use sudo, or name another directory with --dir", err)
	}
	return j, nil
}

// Send spends the token, and writes the certificate and the configuration.
func (j Join) Send(ctx context.Context) error {
	joined, err := enroll.Join(ctx, j.token, j.Name, j.Addr, CertsDir(j.Dir, j.Role))
	if err != nil {
		return err
	}
	cluster := Cluster{Store: joined.Store, Controllers: j.token.Controllers, Reflectors: joined.Reflectors}
	if !j.IsDaemon() {
		return cluster.WritePerson(j.Dir, j.Role)
	}
	if !j.Again {
		j.fillFrom(nodeOf(joined.Host))
	}
	return cluster.WriteDaemon(j.Dir, j.Dir, j.Node)
}

// IsDaemon reports whether a daemon is joining, and not a person.
func (j Join) IsDaemon() bool { return slices.Contains(Daemons, j.Role) }

// ConfigFile is the path of the configuration that Send writes.
func (j Join) ConfigFile() string {
	if j.IsDaemon() {
		return ConfigFile(j.Dir, j.Role)
	}
	return filepath.Join(j.Dir, client.ConfigFile)
}

func homeOf(role pki.Role, dir string) (string, error) {
	switch {
	case dir != "":
		return filepath.Abs(dir)
	case slices.Contains(Daemons, role):
		return ConfigDir, nil
	}
	config, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("%w; name a directory with --dir", err)
	}
	return filepath.Join(config, "ferry"), nil
}

// chooseName refuses to overwrite the keys of another cluster, or to rename a daemon:
// a host's VMs are recorded under its name.
func (j *Join) chooseName() error {
	var current string
	for _, role := range pki.Roles {
		certs := CertsDir(j.Dir, role)
		if cluster, err := pki.ReadCluster(certs); err == nil && cluster != j.token.Cluster {
			return fmt.Errorf("%s holds the certificates of another cluster\n  try: name a new directory with --dir; or, to leave that cluster for good, remove %s", certs, j.Dir)
		}
		if id, err := pki.Load(certs); err == nil && role == j.Role {
			current = id.Name
		}
	}
	hostname, _ := os.Hostname()
	j.Name = cmp.Or(j.Name, j.token.Name, current, hostname)
	if j.IsDaemon() && current != "" && current != j.Name {
		return fmt.Errorf("this machine has joined as %s %s, and cannot join again as %s\n  try: a token from `ferry token --role %[1]s --name %[2]s`; or, to rename the machine, drain it and remove %[4]s",
			j.Role, current, j.Name, CertsDir(j.Dir, j.Role))
	}
	return nil
}

func (j *Join) keepSettings() error {
	file, err := os.ReadFile(j.ConfigFile())
	if !j.IsDaemon() || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var kept Node
	if err == nil {
		err = kept.readJoinSettings(file)
	}
	if err != nil {
		return fmt.Errorf("read the settings in %s: %w\n  try: correct the file, or remove it", j.ConfigFile(), err)
	}
	j.Again = true
	j.fillFrom(kept)
	if j.Addr != kept.Addr {
		j.OldAddr = kept.Addr
	}
	return nil
}

// readJoinSettings reads from a daemon's configuration file the settings that a join may state.
func (n *Node) readJoinSettings(file []byte) error {
	flags := new(pflag.FlagSet)
	flags.TextVar(&n.Addr, "addr", netip.Addr{}, "")
	flags.StringVar(&n.Rack, "rack", "", "")
	flags.StringVar(&n.Memory, "memory", "", "")
	flags.StringVar(&n.Link, "link", "", "")
	flags.StringVar(&n.Uplink, "uplink", "", "")
	flags.StringVar(&n.MoveAddr, "move-addr", "", "")
	flags.StringVar(&n.MoveLink, "move-link", "", "")
	flags.StringVar(&n.Pod, "pod", "", "")
	flags.StringVar(&n.PodUplink, "pod-uplink", "", "")
	flags.StringSliceVar((*[]string)(&n.GuestDirs), "guest-dirs", nil, "")
	return daemon.ApplyKnown(flags, file)
}

// fillFrom takes from other the settings that n lacks.
func (n *Node) fillFrom(other Node) {
	n.Addr, n.Rack, n.Memory = cmp.Or(n.Addr, other.Addr), cmp.Or(n.Rack, other.Rack), cmp.Or(n.Memory, other.Memory)
	n.Link, n.Uplink = cmp.Or(n.Link, other.Link), cmp.Or(n.Uplink, other.Uplink)
	n.MoveAddr, n.MoveLink = cmp.Or(n.MoveAddr, other.MoveAddr), cmp.Or(n.MoveLink, other.MoveLink)
	n.Pod, n.PodUplink = cmp.Or(n.Pod, other.Pod), cmp.Or(n.PodUplink, other.PodUplink)
	if n.GuestDirs == nil {
		n.GuestDirs = other.GuestDirs
	}
}

// nodeOf writes a host's record as settings, without rounding.
func nodeOf(h fleet.Host) Node {
	exactly := func(n float64, unit string) string {
		if n == 0 {
			return ""
		}
		return strconv.FormatFloat(n, 'f', -1, 64) + unit
	}
	moveAddr, _ := h.MoveNetwork.Addr.MarshalText() // which cannot fail, and is empty for none
	return Node{
		Rack: h.Rack, Memory: exactly(float64(h.Memory)/float64(fleet.MiB), "MiB"),
		Link: exactly(float64(h.Link/fleet.Mbit), "Mbit"), Uplink: exactly(float64(h.Uplink/fleet.Mbit), "Mbit"),
		MoveAddr: string(moveAddr), MoveLink: exactly(float64(h.MoveNetwork.Link/fleet.Mbit), "Mbit"),
		Pod: h.Pod, PodUplink: exactly(float64(h.PodUplink/fleet.Mbit), "Mbit"),
	}
}

// addressFacing is the address from which this machine reaches another.
func addressFacing(other netip.Addr) (netip.Addr, error) {
	// Connecting a UDP socket sends nothing, and picks the route.
	conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(other, fleet.EnrollPort)))
	if err != nil {
		return netip.Addr{}, fmt.Errorf("%w (this machine needs a route to the controllers)", err)
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr(), nil
}

func (n Node) check() error {
	switch {
	case n.Role != pki.Host && n.Memory+n.Link+n.MoveAddr+n.MoveLink+n.Uplink+n.Pod+n.PodUplink+strings.Join(n.GuestDirs, "") != "":
		return fmt.Errorf("the token is for a %s, and only a host takes --memory, --link, --move-addr, --move-link, --uplink, --pod, --pod-uplink and --guest-dirs", n.Role)
	case n.Role != pki.Host && (n.AdoptAll != nil || n.TenantFrom != "" || n.AdoptMaxSilence != 0):
		return fmt.Errorf("the token is for a %s, and only a host adopts domains", n.Role)
	case n.Role == pki.Host && (n.Memory == "") != (n.Rack == ""):
		return errors.New("a host that runs VMs needs both --rack and --memory; a gateway, which runs none, needs neither, or --memory 0")
	case n.PodUplink != "" && n.Pod == "":
		return errors.New("--pod-uplink needs --pod, which names the pod that has that uplink")
	}
	_, memory := fleet.ParseBytes(cmp.Or(n.Memory, "0"))
	_, link := fleet.ParseRate(cmp.Or(n.Link, "0"))
	_, uplink := fleet.ParseRate(cmp.Or(n.Uplink, "0"))
	_, podUplink := fleet.ParseRate(cmp.Or(n.PodUplink, "0"))
	return errors.Join(memory, link, uplink, podUplink, n.GuestDirs.Check(), n.TenantFrom.Check())
}

// checkMoveNetwork tries only an address that was typed, so that a dead link keeps no host from a new certificate.
func (n Node) checkMoveNetwork(wasTyped bool) (err error) {
	var network fleet.MoveNetwork
	if network.Link, err = fleet.ParseRate(cmp.Or(n.MoveLink, "0")); err != nil {
		return err
	}
	if err := network.Addr.UnmarshalText([]byte(n.MoveAddr)); err != nil {
		return fmt.Errorf("--move-addr is %q; give an IPv4 address, such as 172.16.0.7", n.MoveAddr)
	}
	if err := network.Check(n.Addr); err != nil || !wasTyped {
		return err
	}
	return stream.CheckAssigned(network)
}
