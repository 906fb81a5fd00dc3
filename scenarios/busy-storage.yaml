# The storage's link is the limit, and nobody has said what it can spare. Compare the two steps' storage_p99_ms:
# a tenant's reads should take at most 1.2 times as long during the drain. It needs a quiet machine.
name: busy-storage
fleet: {racks: 7, hosts_per_rack: 1, host_memory: 4GiB, rack_uplink: 400Mbit, storage_link: 1Gbit, storage_auto: true, store_members: 1, controllers: 1, reflectors: 1}
vms:
  - {group: files, count: 8, at: [r0], memory: 512MiB, fill: {disk: 0.7, text: 0.3}, policy: {max_silence: 500ms}}
steps:
  - {wait: 25s}
  - {drain: r0, deadline: 120s}
