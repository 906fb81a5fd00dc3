# 4,000 real agents start at once. Then, while 1,200 VMs move, the store, the reflectors, the controllers and 1,000 agents restart in turn.
# For 118 machines, with --judge safety: see journal/whole-fleet.md. The VMs start in twenty racks, because one machine
# holds a rack, and can answer the probes of only about 60 moving VMs. The 200 extra endpoints have the other routes. Wire bound 161 s.
name: whole-fleet
fleet: {racks: 100, hosts_per_rack: 40, host_memory: 192MiB, host_link: 1Gbit, rack_uplink: 300Mbit, endpoints: 4200, routes: 120000}
vms:
  - {group: g0, count: 60, at: [r0], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g1, count: 60, at: [r1], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g2, count: 60, at: [r2], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g3, count: 60, at: [r3], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g4, count: 60, at: [r4], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g5, count: 60, at: [r5], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g6, count: 60, at: [r6], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g7, count: 60, at: [r7], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g8, count: 60, at: [r8], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g9, count: 60, at: [r9], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g10, count: 60, at: [r10], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g11, count: 60, at: [r11], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g12, count: 60, at: [r12], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g13, count: 60, at: [r13], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g14, count: 60, at: [r14], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g15, count: 60, at: [r15], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g16, count: 60, at: [r16], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g17, count: 60, at: [r17], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g18, count: 60, at: [r18], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
  - {group: g19, count: 60, at: [r19], memory: 96MiB, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
steps:
  - {at: 10s, drain: r0, deadline: 8m}
  - {at: 10s, drain: r1, deadline: 8m}
  - {at: 10s, drain: r2, deadline: 8m}
  - {at: 10s, drain: r3, deadline: 8m}
  - {at: 10s, drain: r4, deadline: 8m}
  - {at: 10s, drain: r5, deadline: 8m}
  - {at: 10s, drain: r6, deadline: 8m}
  - {at: 10s, drain: r7, deadline: 8m}
  - {at: 10s, drain: r8, deadline: 8m}
  - {at: 10s, drain: r9, deadline: 8m}
  - {at: 10s, drain: r10, deadline: 8m}
  - {at: 10s, drain: r11, deadline: 8m}
  - {at: 10s, drain: r12, deadline: 8m}
  - {at: 10s, drain: r13, deadline: 8m}
  - {at: 10s, drain: r14, deadline: 8m}
  - {at: 10s, drain: r15, deadline: 8m}
  - {at: 10s, drain: r16, deadline: 8m}
  - {at: 10s, drain: r17, deadline: 8m}
  - {at: 10s, drain: r18, deadline: 8m}
  - {at: 10s, drain: r19, deadline: 8m}
faults:
  - {when: {at: 40s}, do: crash, target: store, for: 3s}
  - {when: {at: 85s}, do: crash, target: reflectors, for: 3s}
  - {when: {at: 120s}, do: crash, target: controllers, for: 3s}
  - {when: {at: 155s}, do: kill, target: r10, for: 3s}
  - {when: {at: 155s}, do: kill, target: r11, for: 3s}
  - {when: {at: 155s}, do: kill, target: r12, for: 3s}
  - {when: {at: 155s}, do: kill, target: r13, for: 3s}
  - {when: {at: 155s}, do: kill, target: r14, for: 3s}
  - {when: {at: 155s}, do: kill, target: r15, for: 3s}
  - {when: {at: 155s}, do: kill, target: r16, for: 3s}
  - {when: {at: 155s}, do: kill, target: r17, for: 3s}
  - {when: {at: 155s}, do: kill, target: r18, for: 3s}
  - {when: {at: 155s}, do: kill, target: r19, for: 3s}
  - {when: {at: 155s}, do: kill, target: r20, for: 3s}
  - {when: {at: 155s}, do: kill, target: r21, for: 3s}
  - {when: {at: 155s}, do: kill, target: r22, for: 3s}
  - {when: {at: 155s}, do: kill, target: r23, for: 3s}
  - {when: {at: 155s}, do: kill, target: r24, for: 3s}
  - {when: {at: 155s}, do: kill, target: r25, for: 3s}
  - {when: {at: 155s}, do: kill, target: r26, for: 3s}
  - {when: {at: 155s}, do: kill, target: r27, for: 3s}
  - {when: {at: 155s}, do: kill, target: r28, for: 3s}
  - {when: {at: 155s}, do: kill, target: r29, for: 3s}
  - {when: {at: 155s}, do: kill, target: r30, for: 3s}
  - {when: {at: 155s}, do: kill, target: r31, for: 3s}
  - {when: {at: 155s}, do: kill, target: r32, for: 3s}
  - {when: {at: 155s}, do: kill, target: r33, for: 3s}
  - {when: {at: 155s}, do: kill, target: r34, for: 3s}
