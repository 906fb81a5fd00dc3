# 120 VMs of 64 MiB from ten hosts into one. Each copy takes 55 ms. 7.5 GiB at 10 Gbit: wire bound 6.4 s.
name: small-into-one
fleet: {racks: 2, hosts_per_rack: 10, host_memory: 16GiB}
vms:
  - {group: tiny, count: 120, at: [r0], memory: 64MiB, dirty: {rate: 1MB/s, pattern: zipf, working_set: 0.3}}
steps:
  - {move: tiny, to: r1h0, deadline: 60s}
limits: {wire_ratio: 1.15}
