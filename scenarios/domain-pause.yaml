# A small, quiet domain of libvirt's moves back and forth, which shows how long its pause is.
name: domain-pause
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB}
vms:
  - {group: small, count: 1, at: [r0], memory: 512MiB, hypervisor: libvirt, fill: {zero: 0.5}, policy: {max_silence: 250ms}}
steps:
  - {bounce: small-0, via: [r1h0, r0h0], moves: 11}
