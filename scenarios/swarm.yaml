# Sixty VMs that each take as long to set up as to copy. Half are nearly all zeros. Wire bound 2.5 s.
name: swarm
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, host_link: 2Gbit, rack_uplink: 2Gbit}
vms:
  - {group: full, count: 30, at: [r0], memory: 16MiB, dirty: {rate: 1MB/s, pattern: zipf, working_set: 0.3}}
  - {group: empty, count: 30, at: [r0], memory: 40MiB, fill: {zero: 0.9}}
traffic:
  - {to: full, from: [r1], rate: 1000}
steps:
  - {drain: r0, deadline: 40s}
limits: {wire_ratio: 1.35}
