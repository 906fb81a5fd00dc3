# Working sets that jump elsewhere every second, so that a quarter of a second's profile sees too little,
# and a slow cold pass is dirty again by its end. Wire bound 6.4 s.
name: drift
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, host_link: 1Gbit, rack_uplink: 1Gbit}
vms:
  - {group: batch, count: 4, at: [r0], memory: 128MiB, dirty: {rate: 40MB/s, pattern: uniform, working_set: 0.1, drift: 1s}, policy: {max_slowdown: 0}}
  - {group: scan, count: 2, at: [r0], memory: 128MiB, dirty: {rate: 30MB/s, pattern: sequential, working_set: 0.5, drift: 1s}}
traffic:
  - {to: batch, from: [r1], rate: 800}
steps:
  - {drain: r0, deadline: 40s}
limits: {wire_ratio: 1.5}
