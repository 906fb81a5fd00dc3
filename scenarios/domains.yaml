# Ordinary libvirt domains are adopted, drained from their rack, and brought home after its reboot.
# They are emulated unless this machine has KVM, so their policy is patient.
name: domains
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB}
vms:
  - group: web
    count: 2
    at: [r0]
    memory: 256MiB
    tenant: shop
    hypervisor: libvirt
    fill: {zero: 0.5}
    dirty: {rate: 5MB/s, pattern: zipf, working_set: 0.1}
    policy: {max_silence: 500ms}
traffic:
  - {to: web, from: [r1], rate: 100}
steps:
  - {drain: r0, deadline: 2m}
  - power_off: r0
  - {undrain: r0, return: true, deadline: 2m}
