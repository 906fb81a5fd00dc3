package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/api/client"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// installConfig copies the rig's operator.yaml into dir.
func (r *rig) installConfig(dir string, isLab bool) string {
	config := must.Get(client.ReadConfig(r.config))
	config.Lab = isLab
	must.Do(r, config.Write(dir))
	return filepath.Join(dir, client.ConfigFile)
}

func TestCommandsNameTheirClusterAndRefuseToGuess(t *testing.T) {
	labDir, home := t.TempDir(), t.TempDir()
	t.Setenv("FERRY_CONFIG", "")
	t.Setenv("FERRY_LAB", labDir)
	t.Setenv("XDG_CONFIG_HOME", home)
	lab, production := newRig(t), newRig(t)
	production.expect(0, "vm create db --at r0")

	lab.expect(0, "cordon r0")
	labFile := lab.installConfig(labDir, true)
	expect(t, 0, "host check r0", "cluster: the lab in "+labDir, "is safe")

	productionFile := production.installConfig(filepath.Join(home, "ferry"), false)
	for _, command := range []string{"drain r0", "host check r0", "vm delete db", "token", "revoke host r0h0"} {
		if out := expect(t, 2, command, labFile, productionFile, "--config"); out != "" {
			t.Errorf("ferry %s was refused, but printed %q", command, out)
		}
	}
	expect(t, 0, "host check r0 --config "+labFile, "cluster: the lab")
	t.Setenv("FERRY_CONFIG", productionFile)
	expect(t, 3, "host check r0 --wait 0", "cluster: controllers 127.", productionFile, "NOT safe")

	t.Setenv("FERRY_CONFIG", "")
	must.Do(t, os.Remove(labFile))
	expect(t, 0, "token", productionFile)
}

func TestAPersonIsWarnedBeforeTheirCertificateExpires(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Now()
	for left, want := range map[time.Duration]string{300 * day: "", 30 * day: "ferry renew", -day: "ferry token --role operator --name ann"} {
		got := expiryWarning(pki.Peer{Role: pki.Operator, Name: "ann"}, now.Add(left), now)
		if !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("with %v left the warning is %q, want %q", left, got, want)
		}
	}
}

func TestNamingTheClusterNeverSpoilsJSON(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	line := "host list --json --config " + r.config
	if got := ferry(t, line); !json.Valid([]byte(got.stdout)) || !strings.Contains(got.stderr, r.config) {
		t.Errorf("with standard error apart: %+v", got)
	}

	both := must.Get(os.Create(filepath.Join(t.TempDir(), "both")))
	root := Root()
	root.SetOut(both)
	root.SetErr(both)
	execute(t.Context(), root, strings.Fields(line))
	must.Do(t, both.Close())
	if got := must.Get(os.ReadFile(both.Name())); !json.Valid(got) {
		t.Errorf("with 2>&1: %s", got)
	}
}
