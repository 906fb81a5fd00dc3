package test

import "testing"

// Bug 2115.
func TestARunningDomainStaysWithADiskThatAStoppedTransientOneNames(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	image := l.localImage(here)
	here.adoptOther("other", diskXML(image, "raw", "vda", ""))
	here.sh("virsh undefine other")
	l.expect(0, "vm stop other --force")
	here.adoptOther("db", diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	here.sh("virsh attach-disk db %s vdb --persistent", image)
	there.awaitRefusal("the domain other uses " + image + " too")
	l.expect(0, "vm release other")
	l.eventuallyRuns("move", "db", "--to", there.name)
}
