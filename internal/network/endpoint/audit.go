package endpoint

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"

	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
)

// answerAudit lists the buckets in which the routes in effect differ from want.
func (e *Endpoint) answerAudit(want *location.Digest) ([]byte, error) {
	inEffect, has, err := e.inEffect()
	if err != nil {
		return nil, err
	}
	differing := has.Differs(want)
	// Differences that nobody can repair must not hide the same others every time.
	rand.Shuffle(len(differing), func(i, j int) { differing[i], differing[j] = differing[j], differing[i] })
	listed := make(map[int][]location.Route)
	for _, bucket := range differing[:min(len(differing), maxBucketsListed)] {
		listed[bucket] = nil
	}
	if len(listed) > 0 {
		for r := range inEffect {
			if routes, ok := listed[r.Bucket()]; ok {
				listed[r.Bucket()] = append(routes, r)
			}
		}
	}
	var answer []byte
	for bucket, routes := range listed {
		answer = evpn.AppendHolding(answer, bucket, routes)
	}
	return evpn.AppendMark(answer, evpn.Audited, uint64(len(differing))), nil
}

// inEffect returns what the installer held, which is what packets obey, with
// the table's tombstones. It then mends the installer where that differed from
// the table, as only a fault or somebody's hand could have made it.
//
// It is slow, so it holds the lock only briefly: a VM's pause may be waiting for it.
func (e *Endpoint) inEffect() (routes iter.Seq[location.Route], digest location.Digest, err error) {
	held, err := e.readBack()
	if errors.Is(err, errors.ErrUnsupported) {
		e.mu.Lock()
		defer e.mu.Unlock()
		return e.lockedTable, e.table.Digest(), nil
	}
	if err != nil {
		return nil, digest, fmt.Errorf("read back the installed routes: %w", err)
	}
	for r := range e.copyTable().All() {
		has, ok := held[r.Key]
		if !ok && r.Deleted() {
			held[r.Key] = r
		} else if has != r {
			if err := e.reinstall(r.Key); err != nil {
				return nil, digest, err
			}
		}
	}
	for _, r := range held {
		digest.Toggle(r)
	}
	return maps.Values(held), digest, nil
}

// readBack returns the installer's routes. One whose addresses are not in effect has none.
func (e *Endpoint) readBack() (map[location.Key]location.Route, error) {
	installed, err := e.installer.Routes()
	if err != nil {
		return nil, err
	}
	held := make(map[location.Key]location.Route, len(installed))
	for _, r := range installed {
		held[r.Key] = r
	}
	var unanswered []location.Key
	if lasting, ok := e.installer.(LastingInstaller); ok {
		unanswered, err = lasting.Unanswered(held)
	}
	for _, key := range unanswered {
		held[key] = location.Route{Key: key, Host: held[key].Host, Sequence: held[key].Sequence}
	}
	return held, err
}

// Table returns a copy of the table.
func (e *Endpoint) Table() *location.Table { return e.copyTable() }

func (e *Endpoint) copyTable() *location.Table {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.table.Clone()
}

func (e *Endpoint) reinstall(key location.Key) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	r, _ := e.table.Get(key)
	if err := e.installer.Install(r); err != nil {
		return fmt.Errorf("install %s again: %w", r, err)
	}
	return nil
}

func (e *Endpoint) lockedTable(yield func(location.Route) bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.table.All()(yield)
}
