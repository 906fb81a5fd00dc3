// Package bmctest emulates the Redfish service of machines' BMCs, for tests with the real fence_redfish.
package bmctest

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

const (
	Agent    = "/usr/sbin/fence_redfish"
	Password = "correct horse"
)

// A State is how one machine's BMC behaves. Every machine begins as On.
type State int

const (
	On    State = iota
	Off         // the machine has no power
	Stuck       // the BMC accepts an order to switch off, and stays on
	Dead        // the BMC answers only with errors
)

// A BMC serves one system for each host's name.
type BMC struct {
	// OptionsFile is for the controller's --fence-options.
	OptionsFile string

	cutPower func(host string)
	mu       sync.Mutex
	states   map[string]State
}

// Serve answers at the listener, which is on loopback, until the test ends. It calls cutPower
// before it reports that a machine has been switched off.
func Serve(t *testing.T, listener net.Listener, cutPower func(host string)) *BMC {
	b := &BMC{OptionsFile: filepath.Join(t.TempDir(), "fence.yaml"), cutPower: cutPower, states: map[string]State{}}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /systems/{host}", b.admit(b.describe))
	mux.HandleFunc("POST /systems/{host}/reset", b.admit(b.reset))
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: mux}}
	server.StartTLS()
	t.Cleanup(server.Close)

	const options = "options:\n  ip: 127.0.0.1\n  ipport: %d\n  username: admin\n  password: %s\n" +
		"  ssl_insecure: true\n  power_timeout: 2\n  systems_uri: /systems/{host}\n"
	must.Do(t, os.WriteFile(b.OptionsFile, fmt.Appendf(nil, options, listener.Addr().(*net.TCPAddr).Port, Password), 0o600))
	return b
}

// Set changes how a host's BMC behaves.
func (b *BMC) Set(host string, state State) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.states[host] = state
}

// State says how a host's BMC behaves.
func (b *BMC) State(host string) State {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.states[host]
}

func (b *BMC) admit(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch _, password, _ := r.BasicAuth(); {
		case password != Password:
			w.WriteHeader(http.StatusUnauthorized)
		case b.State(r.PathValue("host")) == Dead:
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			next(w, r)
		}
	}
}

func (b *BMC) describe(w http.ResponseWriter, r *http.Request) {
	power := "On"
	if b.State(r.PathValue("host")) == Off {
		power = "Off"
	}
	fmt.Fprintf(w, `{"PowerState": %q, "Actions": {"#ComputerSystem.Reset": {"target": %q}}}`, power, r.URL.Path+"/reset")
}

func (b *BMC) reset(w http.ResponseWriter, r *http.Request) {
	var order struct{ ResetType string }
	if err := json.NewDecoder(r.Body).Decode(&order); err != nil || order.ResetType != "ForceOff" {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	if host := r.PathValue("host"); b.State(host) == On {
		b.cutPower(host)
		b.Set(host, Off)
	}
}
