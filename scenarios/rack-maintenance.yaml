# A whole maintenance of a full rack, as one job among 4,000 real agents. The drain is scheduled and copied ahead. In the middle
# of it a destination loses power, and the store's leader is killed. The rack is then powered off, and its VMs come home
# while the whole store restarts under 120,000 claims. The 300 extra endpoints have the routes of the other VMs.
# For 110 machines, with --service-machines 20 --judge safety: see journal/rack-maintenance.md.
# The VMs are those of full-rack with half their memory, and rates are 0.06 of that file's. Wire bound 225 s.
name: rack-maintenance
fleet: {racks: 100, hosts_per_rack: 40, host_memory: 6656MiB, host_link: 600Mbit, rack_uplink: 8Gbit, endpoints: 4300, routes: 120000}
vms:
  - {group: web, count: 800, at: [r0], memory: 128MiB, tenant: shop, dirty: {rate: 0.3MB/s, pattern: zipf, working_set: 0.3, bytes_per_page: 256}}
  - {group: app, count: 200, at: [r0], memory: 256MiB, tenant: shop, dirty: {rate: 1.8MB/s, pattern: zipf, working_set: 0.4, bytes_per_page: 1024}}
  - group: gateway
    count: 120
    at: [r0]
    memory: 128MiB
    tenant: exchange
    dirty: {rate: 2.4MB/s, pattern: zipf, working_set: 0.1, bytes_per_page: 128}
    policy: {max_slowdown: 0}
  - group: db
    count: 40
    at: [r0]
    memory: 1GiB
    tenant: exchange
    dirty: {rate: 18MB/s, pattern: zipf, working_set: 0.5}
    policy: {max_slowdown: 0.2, spread: true}
  - group: cache
    count: 40
    at: [r0]
    memory: 128MiB
    tenant: shop
    dirty: {rate: 54MB/s, pattern: uniform, working_set: 0.8}
    policy: {max_slowdown: 0.3}
traffic:
  - {to: gateway, from: [r1h39, r3h39, r5h39, r7h39, r9h39, r11h39, r13h39, r15h39, r17h39, r19h39], rate: 20000, skew: 1.1}
  - {to: db, from: [r21h39, r23h39, r25h39, r27h39], rate: 8000, skew: 1.1, size: 512}
  - {to: web, from: [r31h39, r33h39, r35h39, r37h39], rate: 8000, skew: 0.9}
steps:
  - wait: 15s
  - {drain: r0, in: 6m, deadline: 5m}
  - power_off: r0
  - {undrain: r0, return: true, deadline: 8m}
faults:
  - {when: {vm: app, phase: paused, nth: 60}, do: crash, target: destination, for: 10s}
  - {when: {vm: web, phase: advertised, nth: 400}, do: kill, target: store-leader, for: 10s}
  - {when: {vm: web, phase: advertised, nth: 900}, do: crash, target: store, for: 3s}
