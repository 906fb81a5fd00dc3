package test

import "testing"

// Bug 2200.
func TestNoAttachBringsADiskBackOnItsOldImage(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "") + "<controller type='scsi' model='virtio-scsi'/>")
	old, last := l.image("data.old", 'B'), l.shared+"/data.new"
	here.sh("virsh attach-disk db %s sda; virsh blockcopy db sda %s --transient-job --wait --pivot; virsh detach-disk db sda", old, last)
	for _, scope := range []string{"", "--persistent"} {
		here.wantRefusal(last, "virsh attach-disk db "+old+" sda "+scope)
	}
	here.sh("virsh attach-disk db %s sda --config; virsh attach-disk db %s sda; virsh attach-disk db %[1]s sdb", old, last)
}
