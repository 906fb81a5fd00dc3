package libvirt

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"

	"github.com/tallowmere/ferry/internal/system/durable"
)

// This file keeps a domain's records in a file of Ferry's while the daemon cannot have them.
//
// The daemon begins no migration of a domain that has snapshots, so a source hides them for that one call.
// And it takes no record of a transient domain until that has arrived. Whoever finds the file gives the
// records to the daemon, so any process may die meanwhile. Until then the door holds back the calls that would miss them.

// owedRecordsDir outlasts a power cut.
const owedRecordsDir = "/var/lib/libvirt/ferry-records/"

// HidingOrder counts the times that a domain's snapshots have been hidden.
const HidingOrder Order = "hiding"

func idOf(domain virt.Domain) string { return uuid.UUID(domain.UUID).String() }

func (d Daemon) owedRecordsFile(domain virt.Domain) (string, error) {
	root, err := d.root()
	return root + owedRecordsDir + idOf(domain), err
}

// OweRecords replaces what the daemon is owed.
func (d Daemon) OweRecords(domain virt.Domain, records Records) error {
	path, err := d.owedRecordsFile(domain)
	if err != nil {
		return err
	}
	if records.IsZero() {
		if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
			return nil
		}
		return durable.Remove(path)
	}
	text, _ := json.Marshal(records) // of plain fields, so it cannot fail
	return cmp.Or(durable.MkdirAll(filepath.Dir(path), 0o700), durable.WriteFile(path, text))
}

// IsOwedRecords is false while the daemon is down.
func (d Daemon) IsOwedRecords(domain virt.Domain) bool {
	path, errRoot := d.owedRecordsFile(domain)
	_, err := os.Stat(path)
	return errRoot == nil && err == nil
}

func (d Daemon) owedRecords(domain virt.Domain) (records Records, _ error) {
	path, err := d.owedRecordsFile(domain)
	if err != nil {
		return records, err
	}
	return readRecords(path)
}

// readRecords returns none if there is no such file.
func readRecords(path string) (records Records, _ error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return records, nil
	}
	err = cmp.Or(err, json.Unmarshal(text, &records))
	return records, err
}

// PayRecords gives the daemon the records that it is owed, and drops those of a domain that it no longer has.
// The domain must have no job.
func (c *Conn) PayRecords(domain virt.Domain) error {
	owed, err := c.daemon.owedRecords(domain)
	if err != nil || owed.IsZero() {
		return err
	}
	if err := c.addRecords(domain, owed); err != nil && !virt.IsNotFound(err) {
		return err
	}
	return c.daemon.OweRecords(domain, Records{})
}

// HideSnapshots takes their records from the daemon. Even after an error, PayRecords must follow.
func (c *Conn) HideSnapshots(domain virt.Domain) error {
	door := c.daemon.Door()
	lift, err := door.BarChanges(idOf(domain))
	if err != nil {
		return err
	}
	defer lift()
	records, err := c.Records(domain)
	if err != nil {
		return err
	}
	if err := cmp.Or(c.daemon.OweRecords(domain, records), os.MkdirAll(string(door), 0o700), door.Count(idOf(domain), HidingOrder)); err != nil {
		return err
	}
	return c.deleteSnapshots(domain, records)
}
