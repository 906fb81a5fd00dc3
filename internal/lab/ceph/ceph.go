// Package ceph describes a real Ceph cluster for a lab: one monitor, and one OSD that keeps its data in memory.
//
// It only writes shell commands and XML. They must be run on a lab's host, whose sandbox ends the daemons.
package ceph

import (
	"fmt"
	"os/exec"

	"github.com/google/uuid"
)

const (
	pool = "vms"
	port = 6789

	// secret is the UUID by which each libvirt knows the guests' key.
	secret = "5d1c3a52-7f0e-4b6e-9c41-0a6f2b8e7d13"
)

// Check says what this machine lacks to run a cluster, or returns nil.
func Check() error {
	for _, program := range []string{"ceph-mon", "ceph-osd", "rbd"} {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("cannot run Ceph: %w\n  try: .ci/install", err)
		}
	}
	return nil
}

// A Cluster listens at the address of one host, and has its files in a directory that all hosts see.
type Cluster struct{ Addr, Dir string }

// Start starts the daemons. The guests' user has the rights that Ceph's manual gives a hypervisor.
func (c Cluster) Start() string {
	return fmt.Sprintf(`mkdir -p %[1]s/osd; cd %[1]s; export CEPH_CONF=%[1]s/conf
cat >conf <<END
[global]
fsid = %[4]s
mon host = v1:%[2]s:%[3]d
public addr = %[2]s
ms bind msgr2 = false
keyring = %[1]s/keyring
run dir = %[1]s
admin socket =
log file = %[1]s/\$name.log
mon cluster log file = %[1]s/cluster.log
mon data = %[1]s/mon
mon data avail crit = 1
osd data = %[1]s/osd
osd objectstore = memstore
osd pool default size = 1
osd pool default pg autoscale mode = off
osd crush chooseleaf type = 0
END
ceph-authtool -C keyring -g -n mon. --cap mon 'allow *'
ceph-authtool keyring -g -n client.admin --cap mon 'allow *' --cap osd 'allow *'
ceph-authtool keyring -g -n client.guests --cap mon 'profile rbd' --cap osd 'profile rbd'
ceph-authtool keyring -g -n osd.0 --cap mon 'allow profile osd' --cap osd 'allow *'
ceph-mon --mkfs -i a --keyring keyring
ceph-mon -i a --keyring %[1]s/mon/keyring >/dev/null 2>&1
ceph osd create %[5]s
ceph-osd -i 0 --mkfs --osd-uuid %[5]s
ceph-osd -i 0 >/dev/null 2>&1
ceph osd pool create %[6]s 8`, c.Dir, c.Addr, port, uuid.New(), uuid.New(), pool)
}

// GiveKey gives the guests' key to a host's libvirt.
func (c Cluster) GiveKey() string {
	return fmt.Sprintf(`echo "<secret><uuid>%[1]s</uuid><usage type='ceph'><name>guests</name></usage></secret>" >/run/secret.xml
virsh secret-define /run/secret.xml
virsh secret-set-value %[1]s --base64 $(ceph-authtool %[2]s/keyring -p -n client.guests)`, secret, c.Dir)
}

// MayUse is what an agent's --domains-may-use needs for the cluster's images.
func (c Cluster) MayUse() []string {
	return []string{fmt.Sprintf("rbd://%s:%d/%s", c.Addr, port, pool), "secret:" + secret}
}

// RBD is the start of an rbd command, for the guests' pool.
func (c Cluster) RBD() string { return fmt.Sprintf("rbd --conf %s/conf --pool %s", c.Dir, pool) }

// Import makes an image of a file, with Ceph's default features, and so with an exclusive lock.
func (c Cluster) Import(file, image string) string {
	return fmt.Sprintf("rbd --conf %s/conf import --no-progress %s %s/%s", c.Dir, file, pool, image)
}

// Blocklist lists the clients that Ceph has shut out, as it does one whose lock had to be broken.
func (c Cluster) Blocklist() string {
	return fmt.Sprintf("ceph --conf %s/conf osd blocklist ls 2>/dev/null", c.Dir)
}

// Disk is an image as a domain's first disk.
func (c Cluster) Disk(image string) string {
	return fmt.Sprintf(`<disk type='network'><driver type='raw' cache='none'/><target dev='vda' bus='virtio'/>
<auth username='guests'><secret type='ceph' uuid='%s'/></auth>
<source protocol='rbd' name='%s/%s'><host name='%s' port='%d'/></source></disk>`, secret, pool, image, c.Addr, port)
}
