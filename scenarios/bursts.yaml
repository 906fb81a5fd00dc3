# VMs that write twice as fast as the link for half a second in every two, and may not be slowed. Some are
# in a burst when they are profiled, and none may be refused for it. Wire bound 4.3 s.
name: bursts
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, host_link: 1Gbit, rack_uplink: 1Gbit}
vms:
  - group: bursty
    count: 8
    at: [r0]
    memory: 64MiB
    dirty: {rate: 5MB/s, pattern: uniform, working_set: 0.5, burst: {rate: 250MB/s, every: 2s, for: 500ms}}
    policy: {max_slowdown: 0}
traffic:
  - {to: bursty, from: [r1], rate: 800}
steps:
  - {drain: r0, deadline: 60s}
limits: {wire_ratio: 2.2}
