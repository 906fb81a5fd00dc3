# Two real Linux guests under QEMU, one of them writing hard, go there and back under traffic.
# Their max_silence allows for emulation, which translates a guest's code anew after each move.
name: linux
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 2GiB}
vms:
  - {group: web, count: 1, at: [r0h0], memory: 256MiB, hypervisor: qemu, dirty: {rate: 20MB/s, pattern: zipf}, policy: {max_silence: 200ms}}
  - {group: db, count: 1, at: [r0h1], memory: 512MiB, hypervisor: qemu, dirty: {rate: 300MB/s}, policy: {max_silence: 200ms}}
traffic:
  - {to: web, from: [r1h1], rate: 1000}
steps:
  - {bounce: web-0, via: [r1h0, r0h0], moves: 6}
  - drain: r0
