// Package audit checks Ferry's promises a second time, without the lab's
// clients, faults, record or judge.
//
// It takes only a running fleet from `ferry lab up`. Then it moves VMs with the
// operator's commands, strikes nodes with its own signals and firewall rules, attacks
// them with a host's certificate, and believes only what a tenant's client hears, what
// /proc shows of the VMs' processes and memory, what is on their disks, and what the
// hosts' kernels forward by. It asserts no milliseconds.
//
// TestStandIns and TestGuests each have a lab, and play written episodes there. For a
// longer run, with faults drawn from a seed:
//
//	go test ./test/audit -v -timeout 1h -args -seed 7 -for 20m
package audit
