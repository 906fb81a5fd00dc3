// Package modelled runs thousands of hosts on one machine, for a scenario with `modelled: true`.
//
// Each host runs the real agent, with its own address, certificate, connections and full table of
// routes. Four things under the agent are replaced: the keepers (keeper.go), the pages of a move
// (sender.go), the links that carry them (links.go) and the kernel's forwarding (kernel.go). The
// hosts of a rack share one process. Nothing here has memory or answers a packet, so a run shows
// how the control plane behaves, and nothing about silence or loss.
package modelled

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"net/rpc"
	"net/rpc/jsonrpc"
	"os/exec"

	"github.com/tallowmere/ferry/internal/agent/rehearsal"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// Verb is the hidden verb that must call Serve.
const Verb = "lab-modelled"

// Config describes one rack.
type Config struct {
	Name  string
	Fleet scenario.Fleet
	Hosts []HostConfig

	Store, Reflectors []netip.Addr
	Rehearsal         rehearsal.Config

	Authority string // the directory of one that pki.Authority.Save wrote
	Links     string // the file for OpenLinks
	Routes    string // the file of the FirstRoutes
	Record    string // the directory of the run's record, if there is one
}

// A HostConfig describes one host of a rack.
type HostConfig struct {
	Record fleet.Host
	VMs    []fleet.VM // that run there from the start, as the ledger has them

	Certs, Disk, Run string // directories

	// Watched means that the record gets every route that the host installs.
	Watched bool
}

// A Condition is what the operator and the faults have made of a host.
type Condition struct {
	Host string

	Powered bool // if not, its VMs and routes are lost
	Killed  bool // its agent is dead
	Frozen  bool // its agent can do nothing to a VM
}

// A Rack is the lab's hold on the process of one rack. It is safe for concurrent use.
type Rack struct{ client *rpc.Client }

// Start starts a rack whose agents do not run yet. The command must run Verb, and start must start
// it where the hosts' addresses are.
func Start(config Config, cmd *exec.Cmd, start func(*exec.Cmd) error) (*Rack, error) {
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	err := errors.Join(inErr, outErr)
	if err == nil {
		err = start(cmd)
	}
	if err != nil {
		return nil, fmt.Errorf("start the modelled hosts of %s: %w", config.Name, err)
	}
	r := &Rack{jsonrpc.NewClient(pipes{out, in})}
	return r, r.call("Build", config, nil)
}

type pipes struct {
	io.Reader
	io.WriteCloser
}

func (r *Rack) call(method string, request, reply any) error {
	return r.client.Call(serviceName+"."+method, request, reply)
}

// Set puts a host in a condition. It names the witnesses of the copies that have died of that.
func (r *Rack) Set(c Condition) (killed []string, err error) {
	err = r.call("Set", c, &killed)
	return killed, err
}

// Copies counts the copies of VMs that a host's keepers hold.
func (r *Rack) Copies(host string) (n int, err error) {
	err = r.call("Copies", host, &n)
	return n, err
}

// CheckRoutes fails if a host has fewer routes than that.
func (r *Rack) CheckRoutes(routes int) error { return r.call("CheckRoutes", routes, nil) }

// EndRecording completes the rack's file of routes, and returns what its keepers have witnessed.
func (r *Rack) EndRecording() (gates record.Gates, err error) {
	err = r.call("EndRecording", nothing{}, &gates)
	return gates, err
}
