# Tenants take a quarter of the uplink, and go first. The estimate must allow for them. Wire bound 5.4 s.
name: busy-links
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, host_link: 400Mbit, rack_uplink: 400Mbit}
vms:
  - {group: web, count: 4, at: [r0], memory: 64MiB, dirty: {rate: 2MB/s, pattern: zipf, working_set: 0.3}}
  - {group: video, count: 2, at: [r1], memory: 32MiB}
traffic:
  - {to: video, from: [r0], rate: 8500, size: 1400}
steps:
  - wait: 2s
  - {drain: r0, deadline: 40s}
limits: {wire_ratio: 1.55}
