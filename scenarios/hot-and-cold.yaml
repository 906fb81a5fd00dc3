# Each host has a writer that converges only with a whole link to itself. The uplink is a link and a half wide,
# and quiet VMs must fill the half. Wire bound 5.7 s.
name: hot-and-cold
fleet: {racks: 2, hosts_per_rack: 4, host_memory: 1GiB, host_link: 1Gbit, rack_uplink: 1500Mbit}
vms:
  - {group: writer, count: 4, at: [r0], memory: 64MiB, dirty: {rate: 80MB/s, pattern: uniform}, policy: {max_slowdown: 0}}
  - {group: web, count: 12, at: [r0], memory: 64MiB, dirty: {rate: 1MB/s, pattern: zipf, working_set: 0.3}}
traffic:
  - {to: writer, from: [r1], rate: 800}
steps:
  - {drain: r0, deadline: 60s}
limits: {wire_ratio: 1.4}
