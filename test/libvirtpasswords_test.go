package test

import (
	"strings"
	"testing"
)

// The move hook shows what a host's agent has been sent.
func TestADryRunSendsNoPassword(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	there.sh("printf '#!/bin/sh\\ncat *.xml >>/var/lib/seen\\n' | install /dev/stdin /run/hook")
	there.agent = append(there.agent, "--move-hook", "/run/hook")
	there.confine()
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "") + "<graphics type='vnc' autoport='yes' passwd='s3&apos;cr3t'/>")
	l.ferry("drain", here.name, "--dry-run")
	if seen := there.sh("cat /var/lib/seen"); !strings.Contains(seen, "<graphics") || strings.Contains(seen, "cr3t") {
		t.Errorf("the dry run has sent:\n%s", seen)
	}
	l.ferry("move", "db", "--to", there.name)
	there.sh("virsh dumpxml --security-info db | grep cr3t")
}
