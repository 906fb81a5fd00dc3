# big-vm, copied ahead of its drain. The VM goes on writing for 30 s after it is prepared. Wire bound 27.5 s. Needs about 70 GiB.
name: prepared-big-vm
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 40GiB}
vms:
  - {group: db, count: 1, at: [r0h0], memory: 32GiB, dirty: {rate: 300MB/s, pattern: zipf, working_set: 0.5}, policy: {max_slowdown: 0.2, max_silence: 25ms}}
traffic:
  - {to: db, from: [r1h1], rate: 10000}
steps:
  - {prepare: r0, deadline: 120s}
  - wait: 30s
  - {drain: r0, deadline: 30s}
limits: {wire_ratio: 0.3}
