# Tries to spoil a preparation with another. Some of r0's copies are in r1 by the time that r1 is prepared too. They must be
# made again elsewhere, so that no VM moves twice. Then both racks drain at once.
name: prepared-two-racks
fleet: {racks: 4, hosts_per_rack: 2, host_memory: 1GiB, host_link: 2Gbit, rack_uplink: 2Gbit}
vms:
  - {group: web, count: 10, at: [r0], memory: 64MiB, dirty: {rate: 2MB/s, pattern: zipf, working_set: 0.2}}
  - {group: app, count: 8, at: [r1], memory: 64MiB, dirty: {rate: 2MB/s, pattern: zipf, working_set: 0.2}}
  - {group: db, count: 4, at: [r0, r1], memory: 64MiB, dirty: {rate: 20MB/s, pattern: zipf, working_set: 0.2}, policy: {spread: true}}
traffic:
  - {to: db, from: [r3], rate: 500}
steps:
  - {prepare: r0, deadline: 60s, expect: any}   # on a slow machine, the drain takes over early
  - {prepare: r1, deadline: 60s, expect: any}   # on a slow machine, the drain takes over early
  - {at: 15s, drain: r0, deadline: 30s}
  - power_off: r0
  - {at: 15s, drain: r1, deadline: 30s}
  - power_off: r1
limits: {wire_ratio: 0.5}
