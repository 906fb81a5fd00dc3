package trial

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"net/rpc/jsonrpc"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/install"
	"github.com/tallowmere/ferry/internal/install/doctor"
	"github.com/tallowmere/ferry/internal/install/trial/guest"
)

// StationVerb is the hidden verb that must call ServeStation.
const StationVerb = "trial-station"

// A Station is a trial's work on one host. The workstation calls its methods over ssh.
type Station struct {
	mu    sync.Mutex
	dir   string // of the guest's files
	probe *probe
}

// none is the argument or the result of a call that has none.
type none = struct{}

// ServeStation answers calls until its input ends, and then removes what it has made.
func ServeStation(in io.Reader, out io.Writer) error {
	station := new(Station)
	server := rpc.NewServer()
	if err := server.Register(station); err != nil {
		return err
	}
	// The server itself would wait for the calls in progress, which may take minutes.
	requests, pipe := io.Pipe()
	go server.ServeCodec(jsonrpc.NewServerCodec(duplex{requests, out, requests}))
	_, err := io.Copy(pipe, in)
	station.mu.Lock()
	defer station.mu.Unlock()
	return errors.Join(err, os.RemoveAll(station.dir))
}

type duplex struct {
	io.Reader
	io.Writer
	io.Closer
}

// CheckMTU is doctor.CheckPath. It passes a path on which ping is blocked.
func (*Station) CheckMTU(path Path, _ *none) error {
	if err := doctor.CheckPath(path.From, path.To); !errors.Is(err, doctor.ErrNoEcho) {
		return err
	}
	return nil
}

// Sink readies this host, the path's end, for a flood.
func (*Station) Sink(path Path, _ *none) error { return sink(path) }

// Flood measures a path that begins at this host.
func (*Station) Flood(path Path, rate *fleet.Rate) (err error) {
	*rate, err = flood(path)
	return err
}

// A GuestOrder says what guest to make.
type GuestOrder struct {
	Name      string
	Dir       string // empty means the agent's first directory for guests
	WriteRate fleet.Rate
}

// MakeGuest writes the guest's files.
func (s *Station) MakeGuest(order GuestOrder, made *fleet.Guest) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if order.Dir == "" {
		host, err := install.ReadHost(install.ConfigDir)
		if err != nil || len(host.GuestDirs) == 0 {
			return errors.Join(err, errors.New("the agent's directories for guests are unknown; name one with --dir"))
		}
		order.Dir = host.GuestDirs[0]
	}
	dir := filepath.Join(order.Dir, order.Name)
	if err := os.Mkdir(dir, 0o755); err != nil {
		return fmt.Errorf("%w; mount the guests' shared storage there, or name another directory with --dir", err)
	}
	s.dir = dir
	var err error
	*made, err = guest.Make(dir, order.WriteRate)
	return err
}

// FindGuest fails unless this host sees the files that another has made.
func (*Station) FindGuest(made fleet.Guest, _ *none) error {
	if _, err := os.Stat(made.Disk); err != nil {
		return fmt.Errorf("the hosts do not share their storage: %w; mount the same storage on both", err)
	}
	return nil
}

// MakeClient makes the guest's client, behind an interface with the given name.
func (s *Station) MakeClient(name string, _ *none) (err error) {
	s.probe, err = newProbe(name)
	return err
}

// AwaitGuest returns when the guest answers the client.
func (s *Station) AwaitGuest(_ none, _ *none) error { return s.probe.start() }

// BeginPeriod forgets what the client has seen so far.
func (s *Station) BeginPeriod(_ none, _ *none) error {
	s.probe.beginPeriod()
	return nil
}

// EndPeriod returns what the client has seen since BeginPeriod.
func (s *Station) EndPeriod(_ none, period *Period) (err error) {
	*period, err = s.probe.endPeriod()
	return err
}

// A remote is the workstation's end of a Station.
type remote struct {
	host   fleet.Host
	ssh    *exec.Cmd
	stderr bytes.Buffer
	client *rpc.Client
	exit   func() error // waits for ssh
}

// dial starts a station on a host.
func dial(ssh []string, host fleet.Host) (*remote, error) {
	r := &remote{host: host}
	args := slices.Concat(ssh, []string{host.Addr.String(), "ferry", StationVerb})
	r.ssh = exec.Command(args[0], args[1:]...)
	r.ssh.Stderr = &r.stderr
	r.ssh.WaitDelay = time.Second
	// An interrupt must not end the station, and remove the guest's disk, before the guest is deleted.
	r.ssh.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	in, err := r.ssh.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := r.ssh.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := r.ssh.Start(); err != nil {
		return nil, fmt.Errorf("reach %s: %w; see --ssh", host.Name, err)
	}
	r.client = jsonrpc.NewClient(duplex{out, in, in})
	r.exit = sync.OnceValue(r.ssh.Wait)
	return r, nil
}

// call calls a method of the Station.
func (r *remote) call(ctx context.Context, method string, argument, result any) error {
	var err error
	select {
	case call := <-r.client.Go("Station."+method, argument, result, nil).Done:
		err = call.Error
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	switch {
	case err == nil:
		return nil
	case errors.As(err, new(rpc.ServerError)):
		return fmt.Errorf("on %s: %w", r.host.Name, err)
	}
	exit := r.close()
	return fmt.Errorf("`%s` ended: %v: %s\n  try: check that this command reaches %s as root without a password, or pass another with --ssh",
		r.ssh, errors.Join(exit, err), bytes.TrimSpace(r.stderr.Bytes()), r.host.Name)
}

// close returns when the station has cleaned up.
func (r *remote) close() error {
	r.client.Close()
	overdue := time.AfterFunc(cleanUpTimeout, func() { r.ssh.Process.Kill() })
	defer overdue.Stop()
	return r.exit()
}
