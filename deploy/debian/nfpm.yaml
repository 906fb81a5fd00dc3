# The Debian package. The script `build`, beside this file, sets VERSION, ARCH and STAGE.
name: ferry
version: ${VERSION}
version_schema: none
arch: ${ARCH}
section: admin
maintainer: The Ferry maintainers <ferry@tallowmere.example>
license: Apache-2.0
description: |-
  live migration of VMs, with their EVPN routes
  Ferry drains a rack by moving its running VMs to other hosts. This package holds
  the operator's command and the four daemons, and starts none of them.
suggests: [qemu-system-x86, qemu-utils, python3-rbd]
deb:
  compression: zstd
scripts:
  preinstall: deploy/debian/preinst
  postinstall: deploy/debian/postinst
  preremove: deploy/debian/prerm
contents:
  - {src: "${STAGE}/ferry", dst: /usr/bin/ferry, expand: true, file_info: {mode: 0755}}
  - {src: deploy/systemd/*.service, dst: /usr/lib/systemd/system/}
  - {src: internal/vm/libvirt/hook.sh, dst: /etc/libvirt/hooks/qemu.d/ferry, file_info: {mode: 0755}}
  - {src: ../qemu.d/ferry, dst: /etc/libvirt/hooks/daemon.d/ferry, type: symlink}
  - {src: "${STAGE}/man/*.1.gz", dst: /usr/share/man/man1/, expand: true}
  - {src: "${STAGE}/bash", dst: /usr/share/bash-completion/completions/ferry, expand: true}
  - {src: "${STAGE}/zsh", dst: /usr/share/zsh/vendor-completions/_ferry, expand: true}
  - {src: "${STAGE}/fish", dst: /usr/share/fish/vendor_completions.d/ferry.fish, expand: true}
  - {src: deploy/alerts.yaml, dst: /usr/share/ferry/alerts.yaml}
  - {src: deploy/selinux/ferry.cil, dst: /usr/share/ferry/ferry.cil}
  - {src: deploy/dashboard.json, dst: /usr/share/ferry/dashboard.json}
  - {src: deploy/examples/move-hook, dst: /usr/share/ferry/examples/move-hook, file_info: {mode: 0755}}
  - {src: deploy/examples/plug-openvswitch, dst: /usr/share/ferry/examples/plug-openvswitch, file_info: {mode: 0755}}
  - {src: scenarios/*.yaml, dst: /usr/share/ferry/scenarios/}
  - {src: "${STAGE}/doc", dst: /usr/share/doc/ferry, type: tree, expand: true}
  - {src: LICENSE, dst: /usr/share/doc/ferry/copyright}
