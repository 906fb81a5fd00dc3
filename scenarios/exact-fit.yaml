# The other rack has exactly the room that this one needs, and only if each host gets a db, a cache and two
# webs. Largest first would pair the caches. Wire bound 3.0 s.
name: exact-fit
fleet: {racks: 2, hosts_per_rack: 3, host_memory: 352MiB, host_link: 1Gbit}
vms:
  - {group: db, count: 3, at: [r0], memory: 128MiB, dirty: {rate: 5MB/s, pattern: zipf}, policy: {spread: true}}
  - {group: cache, count: 3, at: [r0], memory: 96MiB, dirty: {rate: 5MB/s, pattern: zipf}}
  - {group: web, count: 6, at: [r0], memory: 64MiB, dirty: {rate: 1MB/s, pattern: zipf}}
traffic:
  - {to: db, from: [r1], rate: 600}
steps:
  - {drain: r0, deadline: 30s}
  - {drain: r1h0, expect: refused}
  - power_off: r0
  - undrain: r0
  - {drain: r1, deadline: 30s}
limits: {wire_ratio: 1.35}
