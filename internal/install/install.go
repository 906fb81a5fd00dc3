// Package install writes what a machine needs in order to be part of a cluster:
// for each daemon its certificates and its configuration file.
//
// It writes only inside the directory that it is given, and starts nothing. The
// systemd units are in deploy/systemd, and come with the package.
package install

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"
	"github.com/zeebo/xxh3"

	"github.com/tallowmere/ferry/api/client"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// Where the files belong on their machine.
const (
	ConfigDir = "/etc/ferry"
	dataDir   = "/var/lib/ferry"
)

// Daemons lists the roles that are daemons. They may all share one machine.
var Daemons = []pki.Role{pki.Host, pki.Store, pki.Controller, pki.Reflector}

// Verb is the command that runs a daemon, and the name of its files.
func Verb(role pki.Role) string {
	if role == pki.Host {
		return "agent"
	}
	return string(role)
}

// ConfigFile is the path of a daemon's configuration, inside dir.
func ConfigFile(dir string, role pki.Role) string { return filepath.Join(dir, Verb(role)+".yaml") }

// CertsDir is the path of a holder's certificates, inside dir.
func CertsDir(dir string, role pki.Role) string { return filepath.Join(dir, Verb(role)) }

// A Cluster is where the control plane runs.
type Cluster struct {
	Store, Controllers, Reflectors []netip.Addr
}

func (c Cluster) parts() map[pki.Role][]netip.Addr {
	return map[pki.Role][]netip.Addr{pki.Store: c.Store, pki.Controller: c.Controllers, pki.Reflector: c.Reflectors}
}

// Check fails unless such a cluster can run.
func (c Cluster) Check() error {
	if !slices.Contains([]int{1, 3, 5}, len(c.Store)) {
		return fmt.Errorf("the store needs 1, 3 or 5 members, but --store names %d; a store of three survives the loss of one", len(c.Store))
	}
	if n := len(c.Reflectors); n > 1 && n%2 == 1 {
		return fmt.Errorf("reflectors work in pairs, but --reflectors names %d; add one, or leave one out", n)
	}
	for role, addrs := range c.parts() {
		distinct := slices.Compact(slices.SortedFunc(slices.Values(addrs), netip.Addr.Compare))
		if len(addrs) == 0 || len(distinct) < len(addrs) || !distinct[len(distinct)-1].Is4() {
			return fmt.Errorf("each %s needs an IPv4 address of its own, but the addresses given are %v", role, addrs)
		}
	}
	return nil
}

// OperatorDir is the directory, among those that Init writes, of the operator.
const OperatorDir = "operator"

// Init makes a new cluster's authority. In dir, which must not exist yet, it
// writes a directory for each address, to become ConfigDir on that machine, and
// one for the first operator. It returns the daemons of each address.
func (c Cluster) Init(dir, operator string) (map[netip.Addr][]pki.Role, error) {
	authority, err := pki.NewAuthority()
	if err != nil {
		return nil, err
	}
	return c.write(dir, operator, authority, "")
}

// Rebuild is Init for a cluster that has lost its control machines, given a copy of a controller's
// certificates. The daemons get new names, since the old ones may have been revoked.
func (c Cluster) Rebuild(dir, operator, kept string) (map[netip.Addr][]pki.Role, error) {
	authority, err := pki.LoadKept(kept)
	if err != nil {
		return nil, err
	}
	return c.write(dir, operator, authority, "-"+strings.ToLower(rand.Text()[:6]))
}

type issuer interface {
	Issue(dir string, role pki.Role, name string, addrs ...netip.Addr) error
	Save(dir string) error
}

func (c Cluster) write(dir, operator string, authority issuer, nameSuffix string) (_ map[netip.Addr][]pki.Role, err error) {
	if err := errors.Join(c.Check(), pki.Peer{Role: pki.Operator, Name: operator}.Check()); err != nil {
		return nil, err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, fmt.Errorf("%w; name a new directory, so that no cluster's keys are overwritten", err)
	}
	machines := map[netip.Addr][]pki.Role{}
	for _, role := range Daemons {
		for i, addr := range c.parts()[role] {
			home := filepath.Join(dir, addr.String())
			machines[addr] = append(machines[addr], role)
			err = errors.Join(err,
				authority.Issue(CertsDir(home, role), role, fmt.Sprintf("%s-%d%s", role, i+1, nameSuffix), addr),
				c.WriteDaemon(home, ConfigDir, Node{Role: role, Addr: addr}))
			if role == pki.Controller {
				err = errors.Join(err, authority.Save(CertsDir(home, role)))
			}
		}
	}
	home := filepath.Join(dir, OperatorDir)
	return machines, errors.Join(err, authority.Issue(CertsDir(home, pki.Operator), pki.Operator, operator), c.WritePerson(home, pki.Operator))
}

// WritePerson writes the file by which the operator's verbs find the cluster.
func (c Cluster) WritePerson(dir string, role pki.Role) error {
	return client.Config{Controllers: c.Controllers, Certs: CertsDir("", role)}.Write(dir)
}

// A Node is one daemon. The fields after Rack are for hosts, and as flags take them.
type Node struct {
	Role pki.Role   `yaml:"-"`
	Name string     `yaml:"-"`
	Addr netip.Addr `yaml:"addr"`

	Rack   string `yaml:"rack,omitempty"`
	Memory string `yaml:"memory,omitempty"`
	Link   string `yaml:"link,omitempty"`
	Uplink string `yaml:"uplink,omitempty"`

	MoveAddr string `yaml:"move-addr,omitempty"`
	MoveLink string `yaml:"move-link,omitempty"`

	Pod       string `yaml:"pod,omitempty"`
	PodUplink string `yaml:"pod-uplink,omitempty"`

	GuestDirs guestfile.Dirs `yaml:"guest-dirs,flow,omitempty"`

	AdoptAll        *bool                `yaml:"adopt-all,omitempty"`
	TenantFrom      libvirt.TenantSource `yaml:"tenant-from,omitempty"`
	AdoptMaxSilence time.Duration        `yaml:"adopt-max-silence,omitempty"`

	// Only ReadHost sets these.
	Libvirt libvirt.Daemon  `yaml:"-"`
	Markers libvirt.Markers `yaml:"-"`
}

// settings is a configuration file. Its keys are the daemon's flags.
type settings struct {
	Node        `yaml:",inline"`
	Certs       string       `yaml:"certs"`
	Data        string       `yaml:"data"`
	MetricsPort int          `yaml:"metrics-port"`
	Store       []netip.Addr `yaml:"store,flow"`
	Reflectors  []netip.Addr `yaml:"reflectors,flow,omitempty"`
	Mesh        []netip.Addr `yaml:"mesh,flow,omitempty"`
}

// WriteDaemon writes a daemon's configuration into dir, which will be at home on
// its machine. It keeps what an operator has added to the file.
func (c Cluster) WriteDaemon(dir, home string, node Node) error {
	verb := Verb(node.Role)
	s := settings{
		Node: node, Certs: CertsDir(home, node.Role), Data: filepath.Join(dataDir, verb), Store: c.Store,
		MetricsPort: fleet.MetricsPort + slices.Index(Daemons, node.Role),
	}
	switch {
	case node.Role == pki.Host:
		s.Reflectors = c.pairFor(node.Name)
	case node.Role == pki.Controller:
		s.Reflectors = c.Reflectors
	case node.Role == pki.Reflector && len(c.Reflectors) > 2:
		s.Mesh = c.Reflectors
	}
	return writeSettings(ConfigFile(dir, node.Role), s)
}

// pairFor shares hosts out among the pairs of reflectors.
func (c Cluster) pairFor(host string) []netip.Addr {
	pairs := slices.Collect(slices.Chunk(c.Reflectors, 2))
	return pairs[xxh3.HashString(host)%uint64(len(pairs))]
}

// ReadDaemon reads the settings that all daemons share from one's file.
func ReadDaemon(path string) (config daemon.Config, err error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return config, err
	}
	if config, err = daemon.ParseShared(file); err != nil {
		return config, fmt.Errorf("read %s: %w", path, err)
	}
	return config, nil
}

// ReadHost reads the name, the memory, the libvirt and the directories of the agent that is
// configured in dir. The name is empty if the agent's certificate cannot be read.
func ReadHost(dir string) (host Node, err error) {
	file, err := os.ReadFile(ConfigFile(dir, pki.Host))
	if err != nil {
		return host, err
	}
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	certs := flags.String("certs", "", "")
	flags.StringVar(&host.Memory, "memory", "", "")
	flags.StringSliceVar((*[]string)(&host.GuestDirs), "guest-dirs", guestfile.Default, "")
	flags.StringVar((*string)(&host.Libvirt), "libvirt", string(libvirt.DefaultDaemon), "")
	data := flags.String("data", "", "")
	if err := daemon.ApplyKnown(flags, file); err != nil {
		return host, fmt.Errorf("read %s: %w", ConfigFile(dir, pki.Host), err)
	}
	host.Markers = libvirt.MarkersIn(*data)
	if id, err := pki.Load(*certs); err == nil {
		host.Name = id.Name
	}
	return host, nil
}

// TakesVMs reports whether a host has memory for VMs, as a gateway has not.
func (n Node) TakesVMs() bool {
	memory, err := fleet.ParseBytes(n.Memory)
	return err == nil && memory > 0
}

// Units names the daemons' systemd units, for a command line.
func Units(roles ...pki.Role) string {
	names := make([]string, len(roles))
	for i, role := range roles {
		names[i] = "ferry-" + Verb(role)
	}
	return strings.Join(names, " ")
}
