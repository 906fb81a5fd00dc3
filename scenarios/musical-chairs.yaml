# Five VMs that each fill a host, and one empty host. All five can move, each into the room that the last has left.
name: musical-chairs
fleet: {racks: 2, hosts_per_rack: 3, host_memory: 64MiB, host_link: 1Gbit}
vms:
  - {group: db, count: 5, at: [r0, r1], memory: 64MiB, dirty: {rate: 5MB/s, pattern: zipf}, policy: {spread: true}}
traffic:
  - {to: db, from: [r0, r1], rate: 500}
steps:
  - {move: db-0, to: r0h1, expect: refused}
  - {move: db, deadline: 30s}
  - {move: db, deadline: 30s}
