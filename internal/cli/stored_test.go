package cli

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

// releases names the archives, oldest first.
var releases = []string{"4cce483", "85a756e2", "8d6a4501", "a5fe861a", "29194079"}

// A storedFleet is an unpacked archive of what an earlier release stored. See testdata/stored/README.md.
type storedFleet struct {
	*rig
	dir string
}

// openStored starts a store in the archive's cluster, on its data directory or on an empty one.
func openStored(t *testing.T, archive string, withData bool) storedFleet {
	s := storedFleet{dir: t.TempDir()}
	must.Do(t, exec.Command("tar", "--extract", "--no-same-owner", "--file", archive, "--directory", s.dir).Run())
	// The member had the lab's address, and would wait for a member there.
	addr := storetest.Loopback()
	for _, path := range must.Get(filepath.Glob(filepath.Join(s.dir, "data", "*.json"))) {
		must.Do(t, os.WriteFile(path, bytes.ReplaceAll(must.Get(os.ReadFile(path)), []byte("10.0.1.1"), []byte(addr.String())), 0o600))
	}
	if !withData {
		must.Do(t, os.RemoveAll(filepath.Join(s.dir, "data")))
	}
	s.rig = newBareRig(t, storetest.StartIn(t, validToday(s.file("authority/"+pki.AuthorityKeyFile)), addr, s.dir))
	return s
}

func (s storedFleet) file(name string) []byte {
	return must.Get(os.ReadFile(filepath.Join(s.dir, name)))
}

// validToday returns an authority with the same key and cluster as a saved one, whatever today's date is.
func validToday(saved []byte) *pki.Authority {
	pair := must.Get(tls.X509KeyPair(saved, saved))
	cert := pair.Leaf
	cert.RawSubject, cert.Subject.SerialNumber = nil, fmt.Sprintf("%x", sha256.Sum256(cert.Raw))
	cert.NotBefore, cert.NotAfter = time.Now().Add(-pki.Lifetime), time.Now().Add(2*pki.Lifetime)
	block, key := pem.Decode(saved)
	block.Bytes = must.Get(x509.CreateCertificate(rand.Reader, cert, cert, cert.PublicKey, pair.PrivateKey))
	return must.Get(pki.ParseAuthority(append(pem.EncodeToMemory(block), key...)))
}

// recordsIn returns a backup's records by key.
func (s storedFleet) recordsIn(backup []byte) map[string][]byte {
	records := map[string][]byte{}
	for _, record := range must.Get(ledger.ParseBackup(backup, s.store.Identity(pki.Operator, "ann"))) {
		if !strings.HasPrefix(record.Key, "leader/") { // the leader beat again between the backup and the copy
			records[record.Key] = record.Value
		}
	}
	return records
}

// wantSameAnswer fails unless a command says all that it said in the earlier release. It may say more.
func (s storedFleet) wantSameAnswer(command string) {
	s.Helper()
	then := json.NewDecoder(bytes.NewReader(s.file("said/" + command)))
	now := json.NewDecoder(strings.NewReader(s.expect(0, command+" --json")))
	for then.More() {
		var want, got any
		must.Do(s, then.Decode(&want))
		must.Do(s, now.Decode(&got))
		if !hasAllOf(got, want) {
			s.Errorf("ferry %s says\n%v\nand said\n%v", command, got, want)
		}
	}
}

// reportedByAgents are the fields of a host that are not stored.
var reportedByAgents = []string{"booted", "cpu", "kernel", "qemu"}

// hasAllOf compares JSON values, and lets got have more fields.
func hasAllOf(got, want any) bool {
	switch want := want.(type) {
	case map[string]any:
		got, same := got.(map[string]any)
		_, isHost := want["booted"]
		for key := range want {
			same = same && (isHost && slices.Contains(reportedByAgents, key) || hasAllOf(got[key], want[key]))
		}
		return same
	case []any:
		got, _ := got.([]any)
		return slices.EqualFunc(got, want, hasAllOf)
	}
	return got == want
}

func TestTheStoredDataOfEarlierReleasesOpensWhole(t *testing.T) {
	t.Parallel()
	for _, commit := range releases {
		for _, source := range []string{"data directory", "backup"} {
			t.Run(commit+" "+source, func(t *testing.T) {
				t.Parallel()
				s := openStored(t, "testdata/stored/"+commit+".tar.gz", source != "backup")
				if source == "backup" {
					s.store.Restore(s.file("backup"))
				}
				opened := s.recordsIn(s.backUp())
				for key, value := range s.recordsIn(s.file("backup")) {
					if !bytes.Equal(opened[key], value) {
						t.Errorf("%s is %q, and was %q", key, opened[key], value)
					}
				}

				before := must.Get(s.ledger.VMs(t.Context()))
				for _, vm := range before {
					if !vm.Stopped {
						s.hold(vm.Host, vm.Name, runningCopy(vm))
						must.Do(t, s.claimAsHost(vm))
					}
				}
				s.start()
				s.await("the hosts are migrated", func() bool { return s.isMigrated("r0h0") && s.isMigrated("r1h0") })
				for _, command := range []string{"vm list", "host list", "network list", "history", "events"} {
					s.wantSameAnswer(command)
				}
				id := s.store.Identity(pki.Store, "store")
				for _, old := range before {
					vm := s.record(old.Name)
					must.Do(t, id.VerifySettings(vm.Spec))
					must.Do(t, id.VerifyPermit(vm))
					if vm.Signed = old.Signed; vm.Spec != old.Spec {
						t.Errorf("%s is %+v, and was %+v", vm.Name, vm.Spec, old.Spec)
					}
				}
				s.expect(0, "vm start idle", "running")
			})
		}
	}
}

// withEachWipedStore leaves out release 0.1.0, whose controllers and agents kept no files.
func withEachWipedStore(t *testing.T, test func(*testing.T, storedFleet)) {
	t.Parallel()
	for _, commit := range releases[1:] {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			test(t, openStored(t, "testdata/stored/"+commit+".tar.gz", false))
		})
	}
}

func TestAControllersFilesOfThePreviousReleaseBringBackAWipedStore(t *testing.T) {
	withEachWipedStore(t, bringBackFromAController)
}

func bringBackFromAController(t *testing.T, s storedFleet) {
	must.Do(t, os.WriteFile(s.disk, s.file("controller0/hosts.json"), 0o600))
	must.Do(t, os.WriteFile(s.disk+".vms", s.file("controller0/vms.jsonl"), 0o600))
	s.setDead("r0h0", true)
	s.setDead("r1h0", true)
	s.start()
	s.expect(0, "host down r0h0 --fenced")
	s.expect(0, "host down r1h0 --fenced")
	s.await("the VMs are back", func() bool { return len(must.Get(s.ledger.VMs(t.Context()))) == 4 })
	s.wantSameAnswer("network list")
	s.wantSameSpecs()
}

func TestAHostsFilesOfThePreviousReleaseBringBackAWipedStore(t *testing.T) {
	withEachWipedStore(t, bringBackFromHosts)
}

func bringBackFromHosts(t *testing.T, s storedFleet) {
	for _, host := range []string{"r0h0", "r1h0"} {
		store := s.store.Client(pki.Host, host)
		for _, path := range must.Get(filepath.Glob(filepath.Join(s.dir, host, "stopped", "*.record"))) {
			var kept handover.Record
			must.Do(t, json.Unmarshal(must.Get(os.ReadFile(path)), &kept))
			entry := must.Get(store.VM(t.Context(), kept.VM.Name))
			next, _ := handover.PutBack(handover.Record(entry), kept, host)
			_, _, err := store.Swap(t.Context(), entry, next)
			must.Do(t, err)
		}
	}
	s.wantSameSpecs()

	var list agentv1.HostList
	var host fleet.Host
	must.Do(t, proto.Unmarshal(s.file("r0h0/host-list"), &list))
	must.Do(t, json.Unmarshal(s.recordsIn(s.file("backup"))[ledgerv1.HostPrefix+"r0h0"], &host))
	s.hostLists.Store(host.Name, &list)
	s.register(host)
	s.setDead("r1h0", true)
	s.start()
	s.expect(3, "vm create new", "r1h0 has not reported") // only the list names that host
}

// wantSameSpecs fails unless the ledger has every VM of the archive's backup.
func (s storedFleet) wantSameSpecs() {
	s.Helper()
	for key, value := range s.recordsIn(s.file("backup")) {
		if name, isVM := strings.CutPrefix(key, ledgerv1.VMPrefix); isVM {
			var old fleet.VM
			must.Do(s, json.Unmarshal(value, &old))
			if now := s.record(name); now.Spec != old.Spec {
				s.Errorf("%s is %+v, and was %+v", name, now.Spec, old.Spec)
			}
		}
	}
}
