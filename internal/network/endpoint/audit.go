package endpoint

import (
	"errors"
	"fmt"
	"iter"
	"maps"

	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
)

// answerAudit lists the buckets in which the routes in effect differ from want.
func (e *Endpoint) answerAudit(want *location.Digest) ([]byte, error) {
	inEffect, err := e.inEffect()
	if err != nil {
		return nil, err
	}
	var has location.Digest
	for r := range inEffect {
		has.Toggle(r)
	}
	differing := has.Differs(want)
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
func (e *Endpoint) inEffect() (iter.Seq[location.Route], error) {
	installed, err := e.installer.Routes()
	if errors.Is(err, errors.ErrUnsupported) {
		return e.lockedTable, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read back the installed routes: %w", err)
	}
	held := make(map[location.Key]location.Route, len(installed))
	for _, r := range installed {
		held[r.Key] = r
	}
	for r := range e.copyTable().All() {
		has, ok := held[r.Key]
		if !ok && r.Deleted() {
			held[r.Key] = r
		} else if has != r {
			if err := e.reinstall(r.Key); err != nil {
				return nil, err
			}
		}
	}
	return maps.Values(held), nil
}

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
