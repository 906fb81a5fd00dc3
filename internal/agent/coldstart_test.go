package agent

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/endpoint"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/reflector"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

var coldStartHosts = flag.Int("hosts", 200, "how many hosts the test of a cold start starts; each takes five open files")

// A host's TLS handshake and registration take about 4kB and 6 calls, in a fleet of any
// size. The limits leave room for retries on a machine that stalls. A host that heard
// of 200 others from the store would be sent 35kB.
const (
	maxStoreBytesPerHost = 15_000
	maxStoreCallsPerHost = 20

	slowLinkRate = 20 * fleet.Mbit
)

// The hosts run the agent's own registration and endpoint against a real store and a
// real reflector. Only the kernel's tables are left out. docs/results.md plots the counts.
func TestWhatAHostCostsTheStoreDoesNotGrowWithTheFleet(t *testing.T) {
	store, quiet := storetest.Start(t), slog.New(slog.DiscardHandler)
	ctx, stop := context.WithTimeout(t.Context(), 5*time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()

	config := reflector.Config{Addr: storetest.Loopback(), Identity: store.Identity(pki.Reflector, "r"), Ledger: store.Client(pki.Reflector, "r"), Log: quiet}
	running.Go(func() { _ = reflector.New(config).Run(ctx) }) // if it fails, no host becomes healthy

	link := &slowLink{limiter: rate.NewLimiter(rate.Limit(slowLinkRate), slowLinkBurst)}
	hosts, subnet := *coldStartHosts, storetest.Loopback().As4()[1]
	start := make(chan struct{})
	var checks []func() error
	for i := range hosts {
		self := fleet.Host{Name: fmt.Sprint("h", i), Rack: fmt.Sprint("r", i/40), Addr: netip.AddrFrom4([4]byte{127, subnet, byte(i / 250), byte(1 + i%250)})}
		id, kernel, registration := store.Identity(pki.Host, self.Name), new(countingKernel), new(registration)
		routes := must.Get(endpoint.New(endpoint.Config{Addr: self.Addr, Reflectors: []netip.Addr{config.Addr}, Identity: id, Log: quiet, Hosts: kernel}, kernel))
		running.Go(func() {
			<-start
			client := ledger.OpenVia(link.dial, id, store.Addrs)
			defer client.Close()
			running.Go(func() { routes.Run(ctx) })
			registration.keep(ctx, client, self, quiet, func(string) {})
		})
		checks = append(checks, func() error {
			if admitted := kernel.admitted(); admitted != hosts {
				return fmt.Errorf("%s accepts packets from %d of the %d hosts", self.Name, admitted, hosts)
			}
			return health(registration, routes, nil)
		})
	}

	began := time.Now()
	close(start)
	for _, check := range checks {
		must.Do(t, wait.Until(ctx, check))
	}
	bytes, calls := int(link.carried.Load()), int(store.Metric("ferry_store_calls_total"))
	t.Logf("%d hosts were healthy after %.1fs; the store sent them %d bytes and received %d calls", hosts, time.Since(began).Seconds(), bytes, calls)
	if bytes > hosts*maxStoreBytesPerHost || calls > hosts*maxStoreCallsPerHost {
		t.Errorf("each host cost the store %d bytes and %d calls, want at most %d and %d", bytes/hosts, calls/hosts, maxStoreBytesPerHost, maxStoreCallsPerHost)
	}
}

// A slowLink is the store's link, which all its connections to hosts share.
type slowLink struct {
	limiter *rate.Limiter
	carried atomic.Int64
}

const slowLinkBurst = 16 << 10

func (l *slowLink) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return slowConn{conn, l}, nil
}

type slowConn struct {
	net.Conn
	link *slowLink
}

func (c slowConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b[:min(len(b), slowLinkBurst)])
	c.link.carried.Add(int64(n))
	time.Sleep(c.link.limiter.ReserveN(time.Now(), n).Delay())
	return n, err
}

// A countingKernel remembers which of the test's hosts it has admitted.
type countingKernel struct {
	mu    sync.Mutex
	seen  [1 << 16]bool // by the last two bytes of the address
	count int
}

func (k *countingKernel) Admit(host netip.Addr) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if seen := &k.seen[int(host.As4()[2])<<8|int(host.As4()[3])]; !*seen {
		*seen, k.count = true, k.count+1
	}
	return nil
}

func (k *countingKernel) admitted() int {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.count
}

func (*countingKernel) Admitted() ([]netip.Addr, error)   { return nil, nil }
func (*countingKernel) Expel(netip.Addr) error            { return nil }
func (*countingKernel) Install(location.Route) error      { return nil }
func (*countingKernel) Routes() ([]location.Route, error) { return nil, errors.ErrUnsupported }
