# The uplink carries a fifth of a host's link, and less than `hot` writes. A host can be drained all the same,
# inside its rack; the rack cannot, except in part.
name: thin-uplink
fleet: {racks: 2, hosts_per_rack: 3, host_memory: 1GiB, host_link: 1Gbit, rack_uplink: 200Mbit}
vms:
  - {group: hot, count: 1, at: [r0h0], memory: 64MiB, dirty: {rate: 50MB/s, pattern: uniform}, policy: {max_slowdown: 0}}
  - {group: web, count: 4, at: [r0h0], memory: 32MiB, dirty: {rate: 1MB/s, pattern: zipf, working_set: 0.3}}
traffic:
  - {to: web, from: [r1], rate: 500}
steps:
  - {drain: r0h0, deadline: 20s}
  - {drain: r0, deadline: 40s, expect: refused}
  - {drain: r0, deadline: 40s, partial: true, expect: partial}
