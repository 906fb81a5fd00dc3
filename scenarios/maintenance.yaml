# A whole maintenance: scheduled, copied ahead, drained in its window, powered off, and brought home in another window.
name: maintenance
fleet: {racks: 4, hosts_per_rack: 2, host_memory: 1GiB, host_link: 2Gbit}
vms:
  - {group: web, count: 6, at: [r0], memory: 32MiB, dirty: {rate: 2MB/s, pattern: zipf}}
  - {group: db, count: 3, at: [r0h0, r1h0, r2h0], memory: 32MiB, dirty: {rate: 5MB/s}, policy: {spread: rack}}
traffic:
  - {to: web, from: [r3], rate: 600}
steps:
  - {drain: r0, in: 6s, deadline: 1m}
  - power_off: r0
  - {undrain: r0, return: true, in: 6s, deadline: 1m}
  - {drain: r1, deadline: 1m}
  - {undrain: r1, return: true, deadline: 1m}
