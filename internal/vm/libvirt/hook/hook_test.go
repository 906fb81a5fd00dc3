package hook

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

const id = "11111111-1111-1111-1111-111111111111"

// libvirt keeps the lines of a domain's metadata as they were given, and whoever gave them may be another host.
const definition = `<domain type='kvm'>
  <name>db</name>
  <uuid>` + id + `</uuid>
  <metadata>
    <app:owner xmlns:app="urn:app">acme
  <uuid>22222222-2222-2222-2222-222222222222</uuid>
</app:owner>
  </metadata>
</domain>
`

// callStub runs the stub as libvirt would. The program is a script, or missing if that is empty.
func callStub(t *testing.T, markers libvirt.Markers, program, arguments string) (string, error) {
	dir := t.TempDir()
	stub := strings.Replace(markers.Hook(), "/usr/bin/ferry", filepath.Join(dir, "ferry"), 1)
	if program != "" {
		must.Do(t, os.WriteFile(filepath.Join(dir, "ferry"), []byte("#!/bin/sh\n"+program), 0o700))
	}
	cmd := exec.Command("sh", append([]string{"-c", stub, "ferry"}, strings.Fields(arguments)...)...)
	cmd.Stdin = strings.NewReader(definition)
	said, err := cmd.CombinedOutput()
	return string(said), err
}

func markedDomain(t *testing.T) libvirt.Markers {
	markers := libvirt.MarkersIn(t.TempDir())
	must.Do(t, markers.Write(libvirt.Marker{Name: "db", UUID: id}))
	return markers
}

func TestTheHookIsNotMisledByADomainsMetadata(t *testing.T) {
	markers := markedDomain(t)
	if said, _ := callStub(t, markers, `echo "$4"`, "db prepare begin -"); said != id+"\n" {
		t.Errorf("the stub asks about %q", said)
	}
	if err := Run("prepare", markers, id, strings.NewReader(definition)); err == nil || !strings.Contains(err.Error(), "may be running on another host") {
		t.Errorf("the hook says %v of a marked domain", err)
	}
}

func TestABrokenProgramOnlyKeepsFerrysDomainsFromStarting(t *testing.T) {
	ferrys, others := markedDomain(t), libvirt.MarkersIn(t.TempDir())
	for _, program := range []string{"", "exit 2", "kill -SEGV $$"} {
		for call, mayFail := range map[string]bool{"db prepare begin -": true, "db start begin -": true, "db reconnect begin -": false, "db migrate begin -": false, "db started begin -": false, "db stopped end -": false, "- start - start": false} {
			if said, err := callStub(t, ferrys, program, call); (err != nil) != mayFail {
				t.Errorf("with the program %q, the call %q for Ferry's domain ends with %v: %s", program, call, err, said)
			}
			if said, err := callStub(t, others, program, call); err != nil {
				t.Errorf("with the program %q, the call %q for another domain ends with %v: %s", program, call, err, said)
			}
		}
	}
}

func TestAMarkedDomainStartsOnlyWhileFerryAdmitsIt(t *testing.T) {
	markers := markedDomain(t)
	prepare := func() error { return Run("prepare", markers, id, strings.NewReader(definition)) }
	if markers.Admitting(id, prepare) == nil {
		t.Error("a start that is no migration passes for the move's")
	}
	must.Do(t, markers.Admitting(id, func() error {
		must.Do(t, Run("migrate", markers, id, strings.NewReader(definition)))
		return prepare()
	}))
	if prepare() == nil {
		t.Error("the domain may still start afterwards")
	}
}

func TestADomainThatIsNotThisHostsObeysARefusal(t *testing.T) {
	if _, err := callStub(t, libvirt.MarkersIn(t.TempDir()), "exit 3", "db prepare begin -"); err == nil {
		t.Error("the domain starts")
	}
}
