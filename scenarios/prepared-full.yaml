# Tries to spoil a preparation by taking its room. r0's copies fill every byte that is free. An urgent move and an urgent
# drain must get their room at once, at the copies' expense, and the drain must free the copies on the host that it empties.
# When that host is open again, the preparation must make good what it lost, and r0 must drain into an exact fit.
name: prepared-full
fleet: {racks: 3, hosts_per_rack: 2, host_memory: 256MiB, host_link: 2Gbit}
vms:
  - {group: web, count: 8, at: [r0], memory: 64MiB, dirty: {rate: 2MB/s, pattern: zipf, working_set: 0.2}}
  - {group: app, count: 8, at: [r1, r2], memory: 64MiB, dirty: {rate: 2MB/s, pattern: zipf, working_set: 0.2}}
steps:
  - {prepare: r0, deadline: 60s}
  - {move: app-0, to: r2h0, deadline: 30s}
  - {drain: r1h1, deadline: 30s}
  - power_off: r1h1
  - undrain: r1h1
  - wait: 3s
  - {drain: r0, deadline: 30s}
  - power_off: r0
