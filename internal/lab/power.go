package lab

import (
	"fmt"

	"github.com/tallowmere/ferry/internal/lab/testbed"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// SetPower cuts or restores the power of some nodes or racks of the lab that is up in dir.
func SetPower(dir string, nodes []string, on bool) error {
	_, conn, err := reach(dir)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = ask(conn, request{Nodes: nodes, On: on})
	return err
}

func setPower(bed *testbed.Testbed, names []string, on bool) error {
	var nodes []string
	for _, name := range names {
		if hosts := bed.Scenario.Fleet.Hosts(name); len(hosts) > 0 {
			nodes = append(nodes, hosts...)
		} else if nodes = append(nodes, name); bed.Node(name) == nil {
			return fmt.Errorf("the lab has no node named %q; each node's log has its name", name)
		}
	}
	return wait.Each(bed.Nodes(nodes...), func(n *testbed.Node) error { return n.SetPower(on) })
}
