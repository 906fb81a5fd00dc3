package cli

import (
	"bytes"
	"compress/gzip"
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/install"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 852.
func TestOnlyTheControlPlanesKeysOpenABackupsDefinitions(t *testing.T) {
	t.Parallel()
	const definition = "<graphics type='vnc' passwd='opensesame'/>"
	r := newBareRig(t, storetest.Start(t))
	member, stranger := must.Get(pki.Load(r.store.CertsDir())), r.store.Identity(pki.Store, "new")
	count := func(records []*ledgerv1.Record, _ error) int {
		return len(slices.DeleteFunc(records, func(r *ledgerv1.Record) bool { return string(r.Value) != definition }))
	}

	dir, kept := t.TempDir(), make(chan struct{})
	keeping, stop := context.WithCancel(t.Context())
	go func() {
		defer close(kept)
		r.ledger.KeepBackups(keeping, dir, func(context.Context) bool { return true })
	}()
	controller := filepath.Join(t.TempDir(), "controller")
	must.Do(t, r.store.Authority.Issue(controller, pki.Controller, "controller"))
	must.Do(t, r.store.Authority.Save(controller))
	var continuous []byte
	for i, name := range []string{"db", "web"} { // the second is appended
		must.Do(t, r.ledger.PutDocument(t.Context(), ledgerv1.DefinitionPrefix+name, []byte(definition)))
		r.await("the backup has "+name, func() bool {
			continuous, _ = os.ReadFile(filepath.Join(dir, must.Get(r.ledger.Incarnation(t.Context()))+".backup"))
			return count(ledger.ParseBackup(continuous, stranger, must.Get(pki.LoadAuthorityKeys(controller))...)) == i+1
		})
	}
	stop()
	<-kept
	var byHand []byte
	r.await("a backup opens with its member's key", func() bool { // unless the machine has stalled for as long as a member is waited for
		byHand = r.backUp()
		return count(ledger.ParseBackup(byHand, member)) == 2
	})
	for _, file := range [][]byte{continuous, byHand} {
		if bytes.Contains(must.Get(io.ReadAll(must.Get(gzip.NewReader(bytes.NewReader(file))))), []byte("opensesame")) || count(ledger.ParseBackup(file, stranger)) > 0 {
			t.Error("a backup shows the password without a key")
		}
	}

	for range 2 { // rotations
		next := filepath.Join(t.TempDir(), "next")
		successor := must.Get(must.Get(pki.Load(controller)).NewSuccessor(next))
		must.Do(t, pki.Trust(controller, filepath.Join(next, pki.AuthorityFile)))
		must.Do(t, successor.TakeOver(controller))
	}
	r.store.Stop()
	backup := filepath.Join(dir, "copy")
	must.Do(t, os.WriteFile(backup, continuous, 0o600))
	for _, c := range []struct {
		flags          string
		hasController  bool
		wantDefinition string
	}{{" --authority " + controller, false, definition}, {" --lose-definitions", true, definition}, {" --lose-definitions", false, ""}} {
		machine, addr := t.TempDir(), storetest.Loopback() // a new one
		must.Do(t, r.store.Authority.Issue(filepath.Join(machine, "certs"), pki.Store, "store"))
		config := install.ConfigFile(machine, pki.Store)
		must.Do(t, os.WriteFile(config, []byte("{addr: "+addr.String()+", store: ["+addr.String()+"], certs: "+machine+"/certs, data: "+machine+"/data}"), 0o600))
		restore := "store restore " + backup + " --config " + config
		expect(t, 2, restore, "encrypted", "--authority")
		if c.hasController {
			must.Do(t, os.CopyFS(install.CertsDir(machine, pki.Controller), os.DirFS(controller)))
		}
		expect(t, 0, restore+c.flags)
		restored := storetest.StartIn(t, r.store.Authority, addr, machine).Client(pki.Controller, "controller")
		if got := must.Get(restored.Document(t.Context(), ledgerv1.DefinitionPrefix+"web")); string(got) != c.wantDefinition {
			t.Errorf("with %+v, the definition is %q", c, got)
		}
	}
}

func TestAContinuousBackupIsSealedForAMemberThatWasAway(t *testing.T) {
	t.Parallel()
	r, dir := newBareRig(t, storetest.Start(t)), t.TempDir()
	must.Do(t, r.ledger.PutDocument(t.Context(), ledgerv1.DefinitionPrefix+"db", []byte("secret")))
	late, addr := r.store.Identity(pki.Store, "late"), storetest.Loopback()
	client := ledger.Open(r.store.Identity(pki.Controller, "controller"), append(slices.Clone(r.store.Addrs), addr))
	defer client.Close()
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { client.KeepBackups(t.Context(), dir, func(context.Context) bool { return true }) })
	open := func() error {
		file, _ := os.ReadFile(filepath.Join(dir, must.Get(r.ledger.Incarnation(t.Context()))+".backup")) // there may be none yet
		_, err := ledger.ParseBackup(file, late)
		return err
	}
	r.await("there is a backup", func() bool { return open() == ledger.ErrSealed })
	listener := must.Get(net.Listen("tcp", netip.AddrPortFrom(addr, fleet.StorePort).String()))
	running.Go(func() {
		_ = daemon.Serve(t.Context(), listener, late, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	})
	r.await("the late member can open it", func() bool { return open() == nil })
}
