# While r0 drains into both other racks, one of those is drained too, a host of r0 is drained again, and one VM
# is sent to a host of the operator's choosing. Everything must end up in r2.
name: overlapping-drains
fleet: {racks: 3, hosts_per_rack: 2, host_memory: 768MiB, host_link: 1Gbit, rack_uplink: 1500Mbit}
vms:
  - {group: web, count: 12, at: [r0], memory: 64MiB, dirty: {rate: 2MB/s, pattern: zipf, working_set: 0.3}}
  - {group: db, count: 2, at: [r0h0, r1h0], memory: 128MiB, dirty: {rate: 20MB/s, pattern: zipf, working_set: 0.5}, policy: {spread: true}}
  - {group: app, count: 4, at: [r1], memory: 64MiB, dirty: {rate: 5MB/s, pattern: zipf}}
traffic:
  - {to: web, from: [r2], rate: 1000}
steps:
  - {at: 0s, drain: r0, deadline: 60s}
  - {at: 1s, move: web-11, to: r2h1, deadline: 20s}
  - {at: 1500ms, drain: r0h1, deadline: 60s}
  - {at: 2s, drain: r1, deadline: 60s}
  - power_off: r1
