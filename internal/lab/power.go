package lab

import (
	"fmt"

	"github.com/tallowmere/ferry/internal/lab/testbed"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// SetPower cuts or restores the power of some nodes or racks of the lab that is up in dir. With
// shutDown, hosts that lose their power say afterwards that they were shut down.
func SetPower(dir string, nodes []string, on, shutDown bool) error {
	_, conn, err := reach(dir)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = ask(conn, request{Nodes: nodes, On: on, ShutDown: shutDown})
	return err
}

func setPower(bed *testbed.Testbed, names []string, on, shutDown bool) error {
	var nodes []string
	for _, name := range names {
		if hosts := bed.Scenario.Fleet.Hosts(name); len(hosts) > 0 {
			nodes = append(nodes, hosts...)
		} else if nodes = append(nodes, name); bed.Node(name) == nil {
			return fmt.Errorf("the lab has no node named %q; each node's log has its name", name)
		}
	}
	return wait.Each(bed.Nodes(nodes...), func(n *testbed.Node) error {
		if isHost := len(bed.Scenario.Fleet.Hosts(n.Name)) > 0; isHost && shutDown && !on {
			if err := n.NoteShutdown(); err != nil {
				return err
			}
		}
		return n.SetPower(on)
	})
}
