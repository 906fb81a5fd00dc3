# Tries to spoil a preparation with working sets that move: what was refreshed because it seemed cold becomes hot, and the
# other way round. One group sweeps all its memory, so that no copy of it stays fresh. The drain must still be much quicker
# than an unprepared one, and the refreshes must not send the rack's memory over and over.
name: prepared-drift
fleet: {racks: 3, hosts_per_rack: 2, host_memory: 2GiB, host_link: 2Gbit, rack_uplink: 2Gbit}
vms:
  - {group: drifter, count: 8, at: [r0], memory: 128MiB, dirty: {rate: 8MB/s, pattern: uniform, working_set: 0.05, drift: 3s}}
  - {group: skewed, count: 4, at: [r0], memory: 128MiB, dirty: {rate: 20MB/s, pattern: zipf, working_set: 0.3, drift: 1s}}
  - {group: sweeper, count: 2, at: [r0], memory: 32MiB, dirty: {rate: 10MB/s, pattern: sequential}}
traffic:
  - {to: drifter, from: [r2], rate: 500}
steps:
  - {prepare: r0, deadline: 60s}
  - wait: 15s
  - {drain: r0, deadline: 30s}
  - power_off: r0
limits: {wire_ratio: 0.5}
