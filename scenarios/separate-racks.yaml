# Among 4,000 real agents, five racks drain at once. Five more are then copied ahead, and leave as fast as the reflectors allow.
# For 112 machines, with --judge safety: see journal/routes-on-separate-machines.md. One machine holds a rack, and can answer
# the probes of only about 20 moving VMs. The 300 extra endpoints have the other routes. Wire bound 18 s.
name: separate-racks
fleet: {racks: 100, hosts_per_rack: 40, host_memory: 192MiB, host_link: 1Gbit, rack_uplink: 300Mbit, endpoints: 4300, routes: 120000}
vms:
  - {group: g0, count: 20, at: [r0], memory: 32MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g1, count: 20, at: [r1], memory: 32MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g2, count: 20, at: [r2], memory: 32MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g3, count: 20, at: [r3], memory: 32MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g4, count: 20, at: [r4], memory: 32MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g5, count: 20, at: [r5], memory: 32MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g6, count: 20, at: [r6], memory: 32MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g7, count: 20, at: [r7], memory: 32MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g8, count: 20, at: [r8], memory: 32MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g9, count: 20, at: [r9], memory: 32MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
steps:
  - wait: 15s
  - {drain: [r0, r1, r2, r3, r4], deadline: 3m}
  - {prepare: [r5, r6, r7, r8, r9], deadline: 3m}
  - {drain: [r5, r6, r7, r8, r9], deadline: 2m}
  - power_off: r0
  - wait: 5s
