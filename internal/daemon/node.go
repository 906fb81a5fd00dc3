// Package daemon is what the store, the controller, the reflector and the agent
// have in common: their settings, logs, metrics and health, and the way they
// call each other.
//
// Every call is HTTP/2 over mutual TLS, between peers that speak the same
// protocol version, and its handler can ask who made it. What the caller may do
// is the handler's to decide.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/dscp"
	"github.com/tallowmere/ferry/internal/pki"
)

// A Node is one running daemon.
type Node struct {
	Config
	Identity *pki.Identity
	Log      *slog.Logger
	Metrics  *prometheus.Registry // served at /metrics

	writers sync.WaitGroup

	health struct {
		sync.Mutex
		checks []func() error
	}
}

// Start loads the node's identity, and makes its data directory. Until ctx ends it serves
// the node's metrics and health, and keeps on disk the revocations that the node hears of.
func Start(ctx context.Context, role pki.Role, config Config) (*Node, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	id, err := pki.Load(config.Certs)
	if err != nil {
		return nil, err
	}
	if config.Name == "" {
		config.Name = id.Name
	}
	if want := (pki.Peer{Role: role, Name: config.Name}); id.Peer != want {
		return nil, fmt.Errorf("the certificate in %s is for %s, not for %s; check --certs and --name", config.Certs, id.Peer, want)
	}
	if err := id.RecallRevocations(config.Certs); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.Data, 0o700); err != nil {
		return nil, fmt.Errorf("make the data directory: %w (choose another with --data)", err)
	}
	n := &Node{Config: config, Identity: id, Metrics: prometheus.NewRegistry()}
	n.Log = slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: config.LogLevel})).With("node", n.Name)
	n.registerMetrics(role)
	news := id.NextRevocation()
	n.writers.Go(func() { n.keepRevocations(ctx, news) })
	n.Log.Info("starting", "role", role, "addr", n.Addr, "version", Version())
	return n, n.serveMetrics(ctx)
}

func (n *Node) registerMetrics(role pki.Role) {
	n.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(n.Metrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ferry_healthy", Help: "1 while /healthz says ok. When it is 0, /healthz says why.",
		ConstLabels: prometheus.Labels{"role": string(role), "node": n.Name},
	}, func() float64 {
		if n.ailment() != nil {
			return 0
		}
		return 1
	})
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "ferry_build_info", Help: "Always 1. Its labels give the daemon's version and protocol.",
		ConstLabels: prometheus.Labels{"version": Version(), "protocol": Protocol},
	}).Set(1)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ferry_certificate_expiry_time_seconds", Help: "When the daemon's certificate runs out. It is renewed four months before.",
	}, func() float64 { return float64(n.Identity.Expiry().Unix()) })
}

// Check adds a condition for /healthz. The error says what is wrong.
func (n *Node) Check(check func() error) {
	n.health.Lock()
	defer n.health.Unlock()
	n.health.checks = append(n.health.checks, check)
}

// Listen opens one of the node's ports.
func (n *Node) Listen(port uint16) (net.Listener, error) {
	var config net.ListenConfig
	if port != fleet.CopyPort { // whose connections mark each pass themselves
		config.Control = dscp.Mark
	}
	listener, err := config.Listen(context.Background(), "tcp", netip.AddrPortFrom(n.Addr, port).String())
	if err != nil {
		return nil, fmt.Errorf("%w (--addr must be an address of this machine; is this daemon already running, or another with the same --metrics-port?)", err)
	}
	return listener, nil
}

// Serve answers calls on one of the node's ports until ctx ends.
func (n *Node) Serve(ctx context.Context, port uint16, handler http.Handler) error {
	listener, err := n.Listen(port)
	if err != nil {
		return err
	}
	return Serve(ctx, listener, n.Identity, handler)
}

func (n *Node) serveMetrics(ctx context.Context) error {
	listener, err := n.Listen(cmp.Or(n.MetricsPort, fleet.MetricsPort))
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.Metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", n.serveHealth)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: handshakeTimeout}
	context.AfterFunc(ctx, func() { server.Close() })
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.Log.Error("metrics and health checks are no longer served", "error", err)
		}
	}()
	return nil
}

// ailment is what is wrong with the node, or nil.
func (n *Node) ailment() (err error) {
	n.health.Lock()
	checks := n.health.checks
	n.health.Unlock()

	if len(checks) == 0 {
		return errors.New("the daemon is starting")
	}
	for _, check := range checks {
		err = errors.Join(err, check())
	}
	return err
}

func (n *Node) serveHealth(w http.ResponseWriter, _ *http.Request) {
	if err := n.ailment(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}
