// Ferry moves running VMs between hosts, and their network location with them.
// This one binary is the operator's command, every daemon, and the lab.
package main

import (
	"os"

	"github.com/tallowmere/ferry/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:])) }
