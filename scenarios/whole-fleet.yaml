# 4,000 real agents start at once. Then, while 1,200 VMs move, the store, the reflectors, the controllers and 1,000 agents restart in turn.
# For 118 machines of about 1 Gb/s, with --judge safety: see journal/whole-fleet.md. The VMs start in ten racks, because one machine
# holds a rack, and can answer the probes of only about 120 VMs. The 200 extra endpoints have the other routes. Wire bound 161 s.
name: whole-fleet
fleet: {racks: 100, hosts_per_rack: 40, host_memory: 144MiB, host_link: 1Gbit, rack_uplink: 300Mbit, endpoints: 4200, routes: 120000}
vms:
  - {group: web, count: 1200, at: [r0, r1, r2, r3, r4, r5, r6, r7, r8, r9], memory: 48MiB, tenant: shop, dirty: {rate: 0.05MB/s, pattern: zipf, working_set: 0.1}}
steps:
  - {at: 10s, drain: r0, deadline: 10m}
  - {at: 10s, drain: r1, deadline: 10m}
  - {at: 10s, drain: r2, deadline: 10m}
  - {at: 10s, drain: r3, deadline: 10m}
  - {at: 10s, drain: r4, deadline: 10m}
  - {at: 10s, drain: r5, deadline: 10m}
  - {at: 10s, drain: r6, deadline: 10m}
  - {at: 10s, drain: r7, deadline: 10m}
  - {at: 10s, drain: r8, deadline: 10m}
  - {at: 10s, drain: r9, deadline: 10m}
faults:
  - {when: {at: 30s}, do: crash, target: store, for: 3s}
  - {when: {at: 80s}, do: crash, target: reflectors, for: 3s}
  - {when: {at: 115s}, do: crash, target: controllers, for: 3s}
  - {when: {at: 150s}, do: kill, target: r5, for: 3s}
  - {when: {at: 150s}, do: kill, target: r6, for: 3s}
  - {when: {at: 150s}, do: kill, target: r7, for: 3s}
  - {when: {at: 150s}, do: kill, target: r8, for: 3s}
  - {when: {at: 150s}, do: kill, target: r9, for: 3s}
  - {when: {at: 150s}, do: kill, target: r10, for: 3s}
  - {when: {at: 150s}, do: kill, target: r11, for: 3s}
  - {when: {at: 150s}, do: kill, target: r12, for: 3s}
  - {when: {at: 150s}, do: kill, target: r13, for: 3s}
  - {when: {at: 150s}, do: kill, target: r14, for: 3s}
  - {when: {at: 150s}, do: kill, target: r15, for: 3s}
  - {when: {at: 150s}, do: kill, target: r16, for: 3s}
  - {when: {at: 150s}, do: kill, target: r17, for: 3s}
  - {when: {at: 150s}, do: kill, target: r18, for: 3s}
  - {when: {at: 150s}, do: kill, target: r19, for: 3s}
  - {when: {at: 150s}, do: kill, target: r20, for: 3s}
  - {when: {at: 150s}, do: kill, target: r21, for: 3s}
  - {when: {at: 150s}, do: kill, target: r22, for: 3s}
  - {when: {at: 150s}, do: kill, target: r23, for: 3s}
  - {when: {at: 150s}, do: kill, target: r24, for: 3s}
  - {when: {at: 150s}, do: kill, target: r25, for: 3s}
  - {when: {at: 150s}, do: kill, target: r26, for: 3s}
  - {when: {at: 150s}, do: kill, target: r27, for: 3s}
  - {when: {at: 150s}, do: kill, target: r28, for: 3s}
  - {when: {at: 150s}, do: kill, target: r29, for: 3s}
