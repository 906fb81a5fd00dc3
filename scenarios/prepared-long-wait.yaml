# A preparation waits two hours for its drain. Meanwhile VMs leave the rack and come back, and every kind of daemon is killed
# several times. The drain must still find a fresh copy of every VM. It needs well under one core.
name: prepared-long-wait
fleet: {racks: 3, hosts_per_rack: 2, host_memory: 1GiB, host_link: 200Mbit}
vms:
  - {group: web, count: 3, at: [r0], memory: 64MiB, dirty: {rate: 0.2MB/s, pattern: zipf, working_set: 0.1}}
  - {group: batch, count: 1, at: [r0h1], memory: 64MiB, dirty: {rate: 0.2MB/s, working_set: 0.05, drift: 5m}}
  - {group: app, count: 1, at: [r1], memory: 32MiB, dirty: {rate: 0.2MB/s, pattern: zipf, working_set: 0.1}}
steps:
  - {prepare: r0, deadline: 3h}
  - wait: 20m
  - {move: app-0, to: r0h0}
  - wait: 20m
  - {bounce: web-0, via: [r1h0, r0h1], moves: 2}
  - wait: 20m
  - {move: app-0, to: r2h1}
  - wait: 20m
  - {move: web-0, to: r0h0}
  - wait: 20m
  - {bounce: app-0, via: [r1h1, r0h1], moves: 2}
  - wait: 20m
  - {drain: r0, deadline: 1m}
  - power_off: r0
faults:
  - {when: {every: 13m}, do: kill, target: any-host, for: 2s}
  - {when: {every: 37m}, do: kill, target: controller, for: 2s}
  - {when: {every: 43m}, do: kill, target: store-leader, for: 2s}
  - {when: {every: 53m}, do: kill, target: reflector, for: 2s}
