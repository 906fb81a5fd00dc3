// Package ovs reads a host's Open vSwitch, and plugs ports into it, through ovs-vsctl.
//
// The kernel does not say which bridge of Open vSwitch a device belongs to.
package ovs

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
)

const (
	socket = "/run/openvswitch/db.sock"

	// timeout is for a daemon that hangs. A call takes about 10 ms.
	timeout = "--timeout=10"
)

// Interfaces are those of all a host's bridges.
type Interfaces []Interface

// An Interface is a device or a tunnel in a port of a bridge.
type Interface struct {
	Name, Bridge string
	Type         string // empty or "system" for a device of the kernel's
	Peer         string // the other end of a patch
	Up           bool

	// Labelled means that a manager has noted on it which guest or container it serves.
	Labelled bool
	Labels   map[string]string // the interface's, each up to its first space

	// Steered means that a controller gives the bridge its flows.
	Steered bool

	// Plain means that the bridge's name says all about it: it has no label, VLAN or limit, and
	// no controller steers the bridge.
	Plain bool
}

// Read returns nothing on a host that does not run Open vSwitch.
func Read() (Interfaces, error) {
	if _, err := os.Stat(socket); errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	bridges, err := list("Bridge", "name", "ports", "controller", "fail_mode")
	if err != nil {
		return nil, err
	}
	ports, err := list("Port", "_uuid", "interfaces", "tag", "trunks", "vlan_mode", "qos", "external_ids", "protected")
	if err != nil {
		return nil, err
	}
	interfaces, err := list("Interface", "_uuid", "name", "type", "link_state", "options", "external_ids", "ingress_policing_rate")
	if err != nil {
		return nil, err
	}
	var all Interfaces
	for _, bridge := range bridges { // any order
		for id := range strings.FieldsSeq(bridge["ports"]) {
			port := ports[id]
			for id := range strings.FieldsSeq(port["interfaces"]) {
				if device, found := interfaces[id]; found { // or else it has just been removed
					all = append(all, describe(bridge, port, device))
				}
			}
		}
	}
	return all, nil
}

type row map[string]string

// list returns the rows of a table by their first column.
func list(table string, columns ...string) (map[string]row, error) {
	text, err := vsctl("--format=csv", "--data=bare", "--no-headings", "--columns="+strings.Join(columns, ","), "list", table)
	if err != nil {
		return nil, err
	}
	reader := csv.NewReader(bytes.NewReader(text))
	reader.FieldsPerRecord = len(columns)
	records, err := reader.ReadAll()
	rows := map[string]row{}
	for _, cells := range records {
		rows[cells[0]] = row{}
		for i, cell := range cells {
			rows[cells[0]][columns[i]] = cell
		}
	}
	return rows, err
}

func describe(bridge, port, device row) Interface {
	i := Interface{Name: device["name"], Bridge: bridge["name"], Type: device["type"], Up: device["link_state"] == "up"}
	i.Peer, i.Labels = pairsIn(device["options"])["peer"], pairsIn(device["external_ids"])
	i.Labelled = device["external_ids"] != "" || port["external_ids"] != ""
	i.Steered = bridge["controller"] != "" || bridge["fail_mode"] == "secure"
	inVLAN := port["tag"] != "" || port["trunks"] != "" || port["vlan_mode"] != ""
	limited := port["qos"] != "" || port["protected"] == "true" || device["ingress_policing_rate"] != "0"
	i.Plain = !i.Labelled && !i.Steered && !inVLAN && !limited
	return i
}

func pairsIn(cell string) map[string]string {
	pairs := map[string]string{}
	for pair := range strings.FieldsSeq(cell) {
		if key, value, is := strings.Cut(pair, "="); is {
			pairs[key] = value
		}
	}
	return pairs
}

// Find returns the interface of that name. Its device need not exist yet.
func (all Interfaces) Find(name string) (_ Interface, found bool) {
	if i := slices.IndexFunc(all, func(i Interface) bool { return i.Name == name }); i >= 0 {
		return all[i], true
	}
	return Interface{}, false
}

// Uplinks says how a bridge, and those that are patched to it, lead off the host.
type Uplinks struct {
	Device, Tunnel bool // one of that kind works

	// Steered means that a controller may make a tunnel once a guest needs it.
	Steered bool
}

// UplinksOf asks leadsOff about each device of the kernel's.
func (all Interfaces) UplinksOf(bridge string, leadsOff func(Interface) bool) (u Uplinks) {
	reached := []string{bridge}
	for next := 0; next < len(reached); next++ {
		for _, i := range all {
			if i.Bridge != reached[next] {
				continue
			}
			switch u.Steered = u.Steered || i.Steered; {
			case i.Type == "patch":
				if peer, found := all.Find(i.Peer); found && !slices.Contains(reached, peer.Bridge) {
					reached = append(reached, peer.Bridge)
				}
			case !i.Up, i.Type == "internal", i.Type == "tap", strings.HasPrefix(i.Type, "dpdkvhost"):
			case i.Type == "" || i.Type == "system":
				u.Device = u.Device || leadsOff(i)
			case i.Type == "dpdk" || strings.HasPrefix(i.Type, "afxdp"): // a card that is driven from user space
				u.Device = true
			default:
				u.Tunnel = true
			}
		}
	}
	return u
}

// Plug adds a device to a bridge as a plain port, which lasts until the host reboots.
func Plug(bridge, device string) error {
	_, err := vsctl("--", "add-port", bridge, device, "other_config:transient=true")
	return err
}

// Unplug deletes an interface's port.
func Unplug(i Interface) error {
	_, err := vsctl("--", "del-port", i.Bridge, i.Name)
	return err
}

func vsctl(args ...string) ([]byte, error) {
	out, err := exec.Command("ovs-vsctl", append([]string{timeout, "--db=unix:" + socket}, args...)...).Output()
	if failed, is := errors.AsType[*exec.ExitError](err); is {
		return nil, fmt.Errorf("ask Open vSwitch: %s", bytes.TrimSpace(failed.Stderr))
	}
	return out, err
}
