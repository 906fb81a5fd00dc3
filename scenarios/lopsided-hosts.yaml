# One host holds most of the rack, so its own link is the bottleneck and must never wait for the uplink,
# which the other three need too. Wire bound 6.4 s.
name: lopsided-hosts
fleet: {racks: 2, hosts_per_rack: 4, host_memory: 1GiB, host_link: 1Gbit, rack_uplink: 1600Mbit}
vms:
  - {group: crowded, count: 12, at: [r0h3], memory: 64MiB, dirty: {rate: 2MB/s, pattern: zipf, working_set: 0.3}}
  - {group: lonely, count: 3, at: [r0h0, r0h1, r0h2], memory: 128MiB, dirty: {rate: 4MB/s, pattern: zipf, working_set: 0.3}}
traffic:
  - {to: crowded, from: [r1], rate: 1000}
steps:
  - {drain: r0, deadline: 40s}
limits: {wire_ratio: 1.2}
