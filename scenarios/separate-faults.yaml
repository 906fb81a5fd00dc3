# A drain through one fault after another, on links slow enough for any machines: see journal/separate-machines.md.
# Wire bound 43 s.
name: separate-faults
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 4GiB, host_link: 400Mbit, rack_uplink: 600Mbit, endpoints: 500, routes: 15000}
vms:
  - {group: web, count: 20, at: [r0], memory: 128MiB, tenant: shop, dirty: {rate: 1MB/s, pattern: zipf, working_set: 0.3}}
  - {group: db, count: 2, at: [r0], memory: 256MiB, tenant: exchange, dirty: {rate: 12MB/s, pattern: zipf, working_set: 0.5}}
traffic:
  - {to: web, from: [r1], rate: 2000, skew: 0.9}
  - {to: db, from: [r1], rate: 2000}
steps:
  - {drain: r0, deadline: 4m}
  - power_off: r0
faults:
  - {when: {vm: any, phase: transferred}, do: crash, target: destination, for: 3s}
  - {when: {vm: any, phase: paused, nth: 4}, do: crash, target: store-leader, for: 3s}
  - {when: {vm: any, phase: paused, nth: 7}, do: cut, target: r0, from: store, for: 3s}
  - {when: {vm: any, phase: transferred, nth: 10}, do: cut, target: destination, one_way: true, for: 3s}
  - {when: {vm: any, phase: paused, nth: 14}, do: freeze-all, target: source, for: 3s}
  - {when: {vm: any, phase: committed, nth: 15}, do: wipe, target: reflector, for: 3s}
