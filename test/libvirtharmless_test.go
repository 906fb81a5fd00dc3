package test

import (
	"context"
	"fmt"
	"io"
	"reflect"
	"strings"
	"testing"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/libvirt/door"
)

// nextBoot prints all that libvirt keeps for db's next boot, and the images that its guest has open.
const nextBoot = `virsh dumpxml db --inactive --security-info; virsh domblklist db
	find /etc/libvirt/qemu /var/lib/libvirt/qemu/save /var/lib/libvirt/qemu/snapshot /var/lib/libvirt/qemu/checkpoint \
		-type f -exec sha256sum {} + -o -print | sort`

// A harmlessCall is how the test calls a procedure. Without one, each argument but the domain is zero, and the call must succeed.
type harmlessCall struct {
	arguments     []any  // after the domain; those that are left out are zero
	script        string // which makes the call, if go-libvirt cannot
	before, after string // scripts
	refusal       string // why libvirt cannot carry the call out here, if so
}

const (
	jobRuns    = "virsh blockcopy db vdb /var/cache/copy.raw --transient-job"
	jobEnds    = "virsh blockjob db vdb --abort; rm /var/cache/copy.raw"
	backupRuns = "virsh backup-begin db /dev/stdin <<'END'\n<domainbackup mode='pull'><server transport='unix' socket='/run/backup'/><disks><disk name='vdb'><scratch file='/var/cache/scratch'/></disk></disks></domainbackup>\nEND"
	agentRuns  = "until virsh domtime db; do sleep 0.1; done"
	noCgroup   = "cgroup"
	tooNew     = "unsupported procedure" // for libvirt 9
)

// virsh has no such command, and go-libvirt would wait for the channel to close.
const opensChannel = `python3 <<'END'
import ctypes as c
virt = c.CDLL("libvirt.so.0")
virt.virConnectOpen.restype = virt.virDomainLookupByName.restype = virt.virStreamNew.restype = c.c_void_p
host = c.c_void_p(virt.virConnectOpen(None))
exit(virt.virDomainOpenChannel(c.c_void_p(virt.virDomainLookupByName(host, b"db")), b"spare", c.c_void_p(virt.virStreamNew(host, 0)), 0))
END`

var harmlessCalls = map[string]harmlessCall{
	"DomainGetCPUStats":                 {arguments: []any{1, -1, 1}, refusal: noCgroup},
	"DomainGetSchedulerParameters":      {arguments: []any{9}, refusal: noCgroup},
	"DomainGetSchedulerParametersFlags": {arguments: []any{9, virt.DomainAffectConfig}, refusal: noCgroup},
	"DomainGetSchedulerType":            {refusal: noCgroup},
	"DomainMigrateStartPostCopy":        {refusal: "while outgoing migration is in progress"},
	"DomainOpenGraphics":                {refusal: "No FD"}, // which go-libvirt cannot pass
	"DomainScreenshot":                  {script: "virsh screenshot db /var/cache/screen"},
	"DomainSendProcessSignal":           {arguments: []any{1}, refusal: "not supported"},
	"DomainSetLaunchSecurityState":      {arguments: []any{[]virt.TypedParam{{Field: "sev-secret", Value: *virt.NewTypedParamValueString("")}}}, refusal: "SEV"},
	"DomainSetTime":                     {arguments: []any{2e9}, refusal: "guest-set-time"}, // the guest has no hwclock
	"DomainReboot":                      {arguments: []any{virt.DomainRebootAcpiPowerBtn}},
	"DomainReset":                       {before: "wc -l </var/log/db.console >/run/lines", after: "until tail -n +$(($(cat /run/lines) + 1)) /var/log/db.console | grep up; do sleep 0.1; done; " + agentRuns},
	"DomainAbortJob":                    {before: backupRuns},
	"DomainAbortJobFlags":               {before: backupRuns},
	"DomainAgentSetResponseTimeout":     {arguments: []any{-2}},
	"DomainAuthorizedSshKeysGet":        {arguments: []any{"root"}},
	"DomainAuthorizedSshKeysSet":        {arguments: []any{"root", []string{"key"}}},
	"DomainBackupGetXMLDesc":            {before: backupRuns, after: "virsh domjobabort db"},
	"DomainBlockJobSetSpeed":            {arguments: []any{"vdb", 1}, before: jobRuns, after: jobEnds},
	"DomainBlockPeek":                   {arguments: []any{"vda", 0, 512}},
	"DomainBlockResize":                 {arguments: []any{"vda", 32 << 10}},
	"DomainBlockStats":                  {arguments: []any{"vda"}},
	"DomainBlockStatsFlags":             {arguments: []any{"vda", 8}},
	"DomainCoreDump":                    {arguments: []any{"/dev/null", virt.DumpMemoryOnly}},
	"DomainCoreDumpWithFormat":          {arguments: []any{"/dev/null", 0, virt.DumpMemoryOnly}},
	"DomainFdAssociate":                 {script: "virsh dom-fd-associate db --name x --pass-fds 3 3</dev/null"},
	"DomainFsthaw":                      {before: "virsh domfsfreeze db"},
	"DomainGetAutostartOnce":            {refusal: tooNew},
	"DomainGetBlockInfo":                {arguments: []any{"vda"}},
	"DomainGetBlockIOTune":              {arguments: []any{[]string{"vda"}, 8}},
	"DomainGetBlockJobInfo":             {arguments: []any{"vdb"}},
	"DomainGetEmulatorPinInfo":          {arguments: []any{128}},
	"DomainGetInterfaceParameters":      {arguments: []any{domainMAC, 7}},
	"DomainGetMetadata":                 {arguments: []any{virt.DomainMetadataTitle}},
	"DomainGetVcpuPinInfo":              {arguments: []any{1, 128}},
	"DomainGetVcpus":                    {arguments: []any{1, 128}},
	"DomainGraphicsReload":              {refusal: tooNew},
	"DomainInterfaceStats":              {arguments: []any{domainMAC}},
	"DomainManagedSaveGetXMLDesc":       {before: "virsh managedsave db", after: "virsh start db; " + agentRuns},
	"DomainMemoryPeek":                  {arguments: []any{0, 512, virt.MemoryPhysical}},
	"DomainMigrateSetCompressionCache":  {arguments: []any{1 << 20}},
	"DomainMigrateSetMaxDowntime":       {arguments: []any{300}},
	"DomainMigrateSetMaxSpeed":          {arguments: []any{100}},
	"DomainPmSuspendForDuration":        {after: "until virsh dompmwakeup db; do sleep 0.1; done; " + agentRuns},
	"DomainPmWakeup":                    {before: "virsh dompmsuspend db mem; until virsh domstate db | grep pmsuspended; do sleep 0.1; done", after: agentRuns},
	"DomainResume":                      {before: "virsh suspend db"},
	"DomainSendKey":                     {arguments: []any{0, 0, []uint32{42}}},
	"DomainSetBlockThreshold":           {arguments: []any{"vda", 1 << 20}},
	"DomainSetGuestVcpus":               {arguments: []any{"0", 1}},
	"DomainSetUserPassword":             {arguments: []any{[]string{"root"}, []string{"word"}}, refusal: "guest-set-user-password"}, // nor chpasswd
	"DomainStartDirtyRateCalc":          {arguments: []any{1}},
	"DomainOpenConsole":                 {script: "until grep -q Escape /run/console; do timeout 2 script -qfc 'virsh console db serial1' /run/console || :; done"},
	"DomainOpenChannel":                 {script: opensChannel},
}

// Bug 2007. The door lets these procedures pass unrecorded, so none may change what the domain's next boot uses.
func TestNoHarmlessProcedureChangesTheNextBoot(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.sh("truncate -s 16M %s/db.raw; qemu-img create -q -f qcow2 %[1]s/more.qcow2 1M", l.shared)
	here.adoptLinux(linux.Recipe{Programs: []string{"qemu-ga"}, Modules: []string{"drivers/char/virtio_console"}, Script: `
		mkdir -p /mnt /var/run /etc /root/.ssh; mke2fs -q /dev/vda; mount -t ext4 /dev/vda /mnt
		echo root:x:0:0::/root:/bin/sh >/etc/passwd; touch /root/.ssh/authorized_keys
		qemu-ga -p /dev/$(grep -l guest_agent /sys/class/virtio-ports/*/name | cut -d/ -f5) -t /tmp &`},
		diskXML(l.shared+"/db.raw", "raw", "vda", "")+diskXML(l.shared+"/more.qcow2", "qcow2", "vdb", "")+
			`<channel type='unix'><target type='virtio' name='org.qemu.guest_agent.0'/></channel>
			<channel type='unix'><target type='virtio' name='spare'/></channel><serial type='pty'/>
			<graphics type='vnc'><listen type='none'/></graphics><video><model type='vga'/></video>`,
		"</name>", "</name><title>db</title>", "</features>", "</features><pm><suspend-to-mem enabled='yes'/></pm>")
	here.sh("mkdir -p /run/lock; touch /run/console; " + agentRuns)
	db := libvirt.Handle("db", here.sh("virsh domuuid db"))
	daemon := libvirt.Daemon(fmt.Sprintf("/proc/%d/root%s", here.anchor, libvirt.DefaultDaemon))

	for _, name := range door.HarmlessProcedures() {
		call := harmlessCalls[name]
		here.sh("%s", call.before)
		was := here.sh(nextBoot)
		var err error
		if call.script != "" {
			here.sh("%s", call.script)
		} else {
			err = callProcedure(t.Context(), daemon, name, db, call.arguments)
		}
		if now := here.sh(nextBoot); now != was {
			t.Errorf("%s has changed the domain:\n%s", name, here.sh("diff - /dev/fd/3 <<'WAS' 3<<'NOW' || :\n%s\nWAS\n%s\nNOW", was, now))
		}
		if err != nil && (call.refusal == "" || !strings.Contains(err.Error(), call.refusal)) {
			t.Errorf("%s has failed, and so shows nothing: %v", name, err)
		}
		here.sh("%s", call.after)
	}
}

func callProcedure(ctx context.Context, daemon libvirt.Daemon, name string, domain virt.Domain, given []any) error {
	ctx, hangUp := context.WithTimeout(ctx, libvirt.CallTimeout)
	defer hangUp()
	method := reflect.ValueOf(must.Get(daemon.Dial(ctx)).Libvirt).MethodByName(name)
	var arguments []reflect.Value
	for kind := range method.Type().Ins() {
		next := reflect.Zero(kind)
		switch {
		case kind == reflect.TypeOf(domain):
			next = reflect.ValueOf(domain)
		case kind == reflect.TypeFor[io.Writer]():
			next = reflect.ValueOf(io.Discard)
		case len(given) > 0:
			next, given = reflect.ValueOf(given[0]).Convert(kind), given[1:]
		}
		arguments = append(arguments, next)
	}
	results := method.Call(arguments)
	err, _ := results[len(results)-1].Interface().(error)
	return err
}
