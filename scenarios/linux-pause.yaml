# The pause of a real Linux guest of 512 MiB, and of one of 32 GiB that has touched little of it.
# `make bench-pause` plays this, and lists each pause. It needs about 70 GiB.
name: linux-pause
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 40GiB}
vms:
  - {group: small, count: 1, at: [r0h0], memory: 512MiB, hypervisor: qemu, dirty: {rate: 20MB/s}, policy: {max_silence: 200ms}}
  - {group: large, count: 1, at: [r0h1], memory: 32GiB, hypervisor: qemu, fill: {zero: 0.99}, dirty: {rate: 20MB/s, working_set: 0.005}, policy: {max_silence: 200ms}}
steps:
  - {bounce: small-0, via: [r1h0, r0h0], moves: 9}
  - {bounce: large-0, via: [r1h1, r0h1], moves: 5}
