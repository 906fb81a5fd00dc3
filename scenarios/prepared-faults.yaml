# Tries to spoil a preparation with faults. The leader dies during the first pass, and every controller dies later. A
# destination loses power for good, the agents of a source and of a destination restart, and the store's leader dies.
# At worst some memory is copied again: the drain must find every copy ready.
name: prepared-faults
fleet: {racks: 3, hosts_per_rack: 2, host_memory: 1GiB, host_link: 2Gbit, rack_uplink: 2Gbit}
vms:
  - {group: web, count: 12, at: [r0], memory: 64MiB, dirty: {rate: 2MB/s, pattern: zipf, working_set: 0.2}}
steps:
  - {prepare: r0, deadline: 60s}
  - wait: 20s
  - {drain: r0, deadline: 60s}
  - power_off: r0
faults:
  - {when: {vm: any, phase: copying, nth: 4}, do: kill, target: controller, for: 1s}
  - {when: {at: 7s}, do: crash, target: r1h0}
  - {when: {at: 9s}, do: kill, target: r0h1, for: 1s}
  - {when: {at: 12s}, do: kill, target: controllers, for: 2s}
  - {when: {at: 13s}, do: kill, target: r2h0, for: 1s}
  - {when: {at: 17s}, do: crash, target: store-leader, for: 2s}
limits: {wire_ratio: 0.5}
