# The mix of VMs in rack-slice, with an eighth of its memory and a sixth of its uplink, so that it fits three cores.
# Play it with and without --modelled to see the error of modelled hosts. Wire bound 22.5 s.
name: small-slice
fleet: {racks: 3, hosts_per_rack: 2, host_memory: 4GiB, host_link: 3Gbit, rack_uplink: 2Gbit}
vms:
  - {group: web, count: 20, at: [r0], memory: 128MiB, tenant: shop, dirty: {rate: 1MB/s, pattern: zipf, working_set: 0.3, bytes_per_page: 256}}
  - {group: app, count: 5, at: [r0], memory: 256MiB, tenant: shop, dirty: {rate: 5MB/s, pattern: zipf, working_set: 0.4, bytes_per_page: 1024}}
  - group: gateway
    count: 3
    at: [r0]
    memory: 128MiB
    tenant: exchange
    dirty: {rate: 7MB/s, pattern: zipf, working_set: 0.1, bytes_per_page: 128}
    policy: {max_slowdown: 0}
  - group: db
    count: 2
    at: [r0]
    memory: 512MiB
    tenant: exchange
    dirty: {rate: 50MB/s, pattern: zipf, working_set: 0.5}
    policy: {max_slowdown: 0.2, spread: true}
  - group: cache
    at: [r0]
    memory: 128MiB
    tenant: shop
    dirty: {rate: 150MB/s, pattern: uniform, working_set: 0.8}
    policy: {max_slowdown: 0.3}
steps:
  - {drain: r0, deadline: 80s}
