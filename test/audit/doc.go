// Package audit checks Ferry's promises a second time, without the lab's
// clients, faults, record or judge.
//
// It takes only a running fleet from `ferry lab up`. Then it moves VMs with the
// operator's commands, strikes nodes with its own signals and firewall rules, attacks
// them with a host's certificate, and believes only what a tenant's client hears, what
// /proc shows of the VMs' processes and memory, what is on their disks, and what the
// hosts' kernels forward by. By default it asserts no milliseconds.
//
// TestStandIns and TestGuests each have a lab, and play written episodes there. For a
// longer run, with faults drawn from a seed:
//
//	go test ./test/audit -v -timeout 1h -args -seed 7 -for 20m
//
// TestStories has a lab for each story. There several operators may work at once, and package
// record sets every answer against the promises afterwards. The stories replay known bugs, try the
// promises about the store, security, guests, libvirt's domains, limits and the tools, or play rounds of random orders and faults. Only
// the steady ones run by default. `make audit` runs the whole audit, and this runs some stories:
//
//	go test ./test/audit -v -run TestStories -args -stories '^store-' -seed 7
//
// A story that fails keeps its directory, with timeline.txt, commands.jsonl and the daemons' logs.
// Set each finding against `sort timeline.txt`. A seed fixes the random draws, but not the order
// in which the operators and faults take them. If a guest is silent, its console, its rings,
// QEMU's status and its keeper's descriptors are kept there too. An emulated guest needs most of a
// core for the audit's requests, so the timeline also says when one is behind, and what its QEMU got.
package audit
