package door

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/libvirt/claim"
)

// This file is how the door reaches the ledger: it asks the host's agent, one question on each connection.

// An Agent answers the door.
type Agent interface {
	// Intend returns once the ledger says that a domain is about to change.
	Intend(ctx context.Context, domain libvirt.Marker, switchesImages bool) error

	// Settle tells the ledger what has become of the domain.
	Settle(ctx context.Context, domain libvirt.Marker) error

	// AwaitOwner waits for a domain's move to end. It returns the domain's host, unless that is this one.
	AwaitOwner(ctx context.Context, domain libvirt.Marker) (other string, err error)

	// ReadRecords renews the host's index for a domain's keys. It returns the records of the names that
	// the index then gives, and of the domain's own.
	ReadRecords(ctx context.Context, domain libvirt.Marker, keys []claim.Key) (map[string]Record, error)
}

type verb string

const (
	intend      verb = "intend"
	settle      verb = "settle"
	awaitOwner  verb = "await-owner"
	readRecords verb = "read-records"
)

// A door outlives its agent, so these only ever gain fields.
type (
	request struct {
		Verb           verb           `json:"verb"`
		Domain         libvirt.Marker `json:"domain"`
		SwitchesImages bool           `json:"switches_images,omitzero"`
		Keys           []claim.Key    `json:"keys,omitzero"`
		Limit          time.Duration  `json:"limit"`
	}
	response struct {
		Host    string            `json:"host,omitzero"`
		Records map[string]Record `json:"records,omitzero"`
		Failure string            `json:"failure,omitzero"`
	}
)

const agentSocket = "agent-sock"

func (d *door) askAgent(q request, limit time.Duration) (host string, err error) {
	r, err := exchange(d.files, q, limit)
	return r.Host, err
}

func exchange(files libvirt.Door, q request, limit time.Duration) (r response, err error) {
	conn, err := net.Dial("unix", files.Path(agentSocket))
	if err != nil {
		return r, errors.New("its agent is not running")
	}
	defer conn.Close()
	q.Limit = limit
	if err := errors.Join(conn.SetDeadline(time.Now().Add(limit+answerMargin)), json.NewEncoder(conn).Encode(q), json.NewDecoder(conn).Decode(&r)); err != nil {
		return r, errors.New("its agent does not answer")
	}
	if r.Failure != "" {
		return r, errors.New(r.Failure)
	}
	return r, nil
}

// answerDoors listens for questions until ctx ends.
func answerDoors(ctx context.Context, files libvirt.Door, agent Agent) error {
	os.Remove(files.Path(agentSocket))
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: files.Path(agentSocket)})
	if err != nil {
		return err
	}
	listener.SetUnlinkOnClose(false) // the path may be a later listener's by then
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for ctx.Err() == nil {
			if conn, err := listener.Accept(); err == nil {
				go answer(ctx, conn, agent)
			} else {
				wait.For(ctx, pollInterval)
			}
		}
	}()
	return nil
}

func answer(ctx context.Context, conn net.Conn, agent Agent) {
	defer conn.Close()
	var q request
	err := json.NewDecoder(conn).Decode(&q)
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, q.Limit)
	defer cancel()
	var r response
	switch q.Verb {
	case intend:
		err = agent.Intend(ctx, q.Domain, q.SwitchesImages)
	case settle:
		err = agent.Settle(ctx, q.Domain)
	case awaitOwner:
		r.Host, err = agent.AwaitOwner(ctx, q.Domain)
	case readRecords:
		r.Records, err = agent.ReadRecords(ctx, q.Domain, q.Keys)
	default:
		err = fmt.Errorf("its agent does not know the request %q", q.Verb)
	}
	if err != nil {
		r.Failure = err.Error()
	}
	_ = json.NewEncoder(conn).Encode(r) // the door may have given up
}
