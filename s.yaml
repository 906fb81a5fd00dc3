fleet: {racks: 2, hosts_per_rack: 2, host_memory: 40GiB}
vms:
  - {group: small, at: r0h0, memory: 512MiB, hypervisor: qemu, fill: {zero: 0.8}, dirty: {rate: 20MB/s, working_set: 0.1}, policy: {max_silence: 200ms}}
  - {group: big, at: r0h1, memory: 1GiB, hypervisor: qemu, fill: {zero: 0.999}, dirty: {rate: 20MB/s, working_set: 0.002}, policy: {max_silence: 200ms}}
traffic: [{to: small, from: r1h1, rate: 1000}, {to: big, from: r1h0, rate: 1000}]
steps:
  - {bounce: small-0, via: [r1h0, r0h0], moves: 9}
  - {bounce: big-0, via: [r1h1, r0h1], moves: 3}
