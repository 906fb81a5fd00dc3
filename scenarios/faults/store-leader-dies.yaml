# The store's leader loses power while the VM is paused.
# Twenty times, each to a VM of its own. None may be silent for 50 ms, and all must answer afterwards.
name: store-leader-dies
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 4GiB}
vms:
  - {group: db, count: 20, at: [r0h0], memory: 128MiB, dirty: {rate: 20MB/s, pattern: zipf, working_set: 0.5}}
traffic:
  - {to: db, from: [r0h1], rate: 10000}
steps:
  - {at: 0s, move: db-0, to: r1h0, deadline: 10s, expect: [committed, aborted]}
  - {at: 4s, move: db-1, to: r1h0, deadline: 10s, expect: [committed, aborted]}
  - {at: 8s, move: db-2, to: r1h0, deadline: 10s, expect: [committed, aborted]}
  - {at: 12s, move: db-3, to: r1h0, deadline: 10s, expect: [committed, aborted]}
  - {at: 16s, move: db-4, to: r1h0, deadline: 10s, expect: [committed, aborted]}
  - {at: 20s, move: db-5, to: r1h0, deadline: 10s, expect: [committed, aborted]}
  - {at: 24s, move: db-6, to: r1h0, deadline: 10s, expect: [committed, aborted]}
  - {at: 28s, move: db-7, to: r1h0, deadline: 10s, expect: [committed, aborted]}
  - {at: 32s, move: db-8, to: r1h0, deadline: 10s, expect: [committed, aborted]}
  - {at: 36s, move: db-9, to: r1h0, deadline: 10s, expect: [committed, aborted]}
  - {at: 40s, move: db-10, to: r1h0, deadline: 10s, expect: [committed, aborted]}
  - {at: 44s, move: db-11, to: r1h0, deadline: 10s, expect: [committed, aborted]}
  - {at: 48s, move: db-12, to: r1h0, deadline: 10s, expect: [committed, aborted]}
  - {at: 52s, move: db-13, to: r1h0, deadline: 10s, expect: [committed, aborted]}
  - {at: 56s, move: db-14, to: r1h0, deadline: 10s, expect: [committed, aborted]}
  - {at: 60s, move: db-15, to: r1h0, deadline: 10s, expect: [committed, aborted]}
  - {at: 64s, move: db-16, to: r1h0, deadline: 10s, expect: [committed, aborted]}
  - {at: 68s, move: db-17, to: r1h0, deadline: 10s, expect: [committed, aborted]}
  - {at: 72s, move: db-18, to: r1h0, deadline: 10s, expect: [committed, aborted]}
  - {at: 76s, move: db-19, to: r1h0, deadline: 10s, expect: [committed, aborted]}
faults:
  - {when: {vm: db-0, phase: paused}, do: crash, target: store-leader, for: 1s}
  - {when: {vm: db-1, phase: paused}, do: crash, target: store-leader, for: 1s}
  - {when: {vm: db-2, phase: paused}, do: crash, target: store-leader, for: 1s}
  - {when: {vm: db-3, phase: paused}, do: crash, target: store-leader, for: 1s}
  - {when: {vm: db-4, phase: paused}, do: crash, target: store-leader, for: 1s}
  - {when: {vm: db-5, phase: paused}, do: crash, target: store-leader, for: 1s}
  - {when: {vm: db-6, phase: paused}, do: crash, target: store-leader, for: 1s}
  - {when: {vm: db-7, phase: paused}, do: crash, target: store-leader, for: 1s}
  - {when: {vm: db-8, phase: paused}, do: crash, target: store-leader, for: 1s}
  - {when: {vm: db-9, phase: paused}, do: crash, target: store-leader, for: 1s}
  - {when: {vm: db-10, phase: paused}, do: crash, target: store-leader, for: 1s}
  - {when: {vm: db-11, phase: paused}, do: crash, target: store-leader, for: 1s}
  - {when: {vm: db-12, phase: paused}, do: crash, target: store-leader, for: 1s}
  - {when: {vm: db-13, phase: paused}, do: crash, target: store-leader, for: 1s}
  - {when: {vm: db-14, phase: paused}, do: crash, target: store-leader, for: 1s}
  - {when: {vm: db-15, phase: paused}, do: crash, target: store-leader, for: 1s}
  - {when: {vm: db-16, phase: paused}, do: crash, target: store-leader, for: 1s}
  - {when: {vm: db-17, phase: paused}, do: crash, target: store-leader, for: 1s}
  - {when: {vm: db-18, phase: paused}, do: crash, target: store-leader, for: 1s}
  - {when: {vm: db-19, phase: paused}, do: crash, target: store-leader, for: 1s}
