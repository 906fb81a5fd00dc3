# Of four destinations one loses power, one hangs and one crawls. The drain must find the fourth. Wire bound 8.6 s.
name: bad-destinations
fleet: {racks: 2, hosts_per_rack: 4, host_memory: 1GiB, host_link: 1Gbit, rack_uplink: 1Gbit}
vms:
  - {group: web, count: 16, at: [r0], memory: 64MiB, dirty: {rate: 2MB/s, pattern: zipf, working_set: 0.3}}
traffic:
  - {to: web, from: [r1h3], rate: 800}
steps:
  - {at: 200ms, drain: r0, deadline: 60s}
faults:
  - {when: {at: 100ms}, do: crash, target: r1h0}
  - {when: {at: 100ms}, do: slow, target: r1h2, rate: 20Mbit, for: 20s}
  - {when: {at: 2s}, do: freeze, target: r1h1, for: 15s}
limits: {wire_ratio: 1.6}
