// Package hosts tests Ferry on the machines of package rig: Debian, systemd, ssh, KVM and NFS.
//
// The machines are emulated, so these tests assert behaviour and counts, never milliseconds.
// They need root, and the packages that .ci/install provides.
package hosts
