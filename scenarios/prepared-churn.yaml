# Tries to spoil a preparation by moving its VMs. While a capped first pass runs, one VM arrives, and an urgent drain
# elsewhere takes the links. Afterwards one VM leaves for a named host, one moves within the rack, one leaves and comes back,
# and one of the rack's hosts is drained early. The last drain must find a copy of every VM that is left.
name: prepared-churn
fleet: {racks: 3, hosts_per_rack: 3, host_memory: 1GiB, host_link: 2Gbit, rack_uplink: 2Gbit}
vms:
  - {group: web, count: 12, at: [r0], memory: 64MiB, dirty: {rate: 2MB/s, pattern: zipf, working_set: 0.2}}
  - {group: app, count: 6, at: [r1], memory: 64MiB, dirty: {rate: 2MB/s, pattern: zipf, working_set: 0.2}}
traffic:
  - {to: web, from: [r2], rate: 500}
steps:
  - {at: 1s, move: app-0, to: r0h0, deadline: 30s}
  - {drain: r1h1, deadline: 30s}
  - {at: 0s, prepare: r0, bandwidth: 1Gbit, deadline: 90s}
  - {move: web-0, to: r2h2, deadline: 30s}
  - {move: web-1, to: r0h0, deadline: 30s}
  - {bounce: web-3, via: [r1h0, r0h1], moves: 2, deadline: 30s}
  - {drain: r0h2, deadline: 30s}
  - wait: 4s
  - {drain: r0, deadline: 30s}
  - power_off: r0
