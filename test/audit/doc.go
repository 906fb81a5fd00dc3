// Package audit checks Ferry's promises a second time, without the lab's
// clients, faults, record or judge.
//
// It takes only a running fleet from `ferry lab up`. Then it moves VMs with the
// operator's commands, strikes nodes with its own signals and firewall rules,
// and believes only what a tenant's client hears, what /proc shows of the VMs'
// processes and memory, and what the hosts' kernels forward by. It asserts no
// milliseconds. For a longer run, with faults drawn from a seed:
//
//	go test ./test/audit -v -timeout 1h -args -seed 7 -drawn 300 -write-for 6s
package audit
