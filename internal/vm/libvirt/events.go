package libvirt

import (
	"context"
	"encoding/json"

	virt "github.com/digitalocean/go-libvirt"
)

// This file is what QEMU says of a migration, and the daemon only passes on.

// A QEMUEvent is the name of one of QEMU's events, with the status that it gives.
type QEMUEvent string

const (
	GuestStopped       QEMUEvent = "STOP"
	GuestResumed       QEMUEvent = "RESUME"
	PassBegan          QEMUEvent = "MIGRATION_PASS"
	SwitchingOver      QEMUEvent = "MIGRATION pre-switchover"
	MigrationCompleted QEMUEvent = "MIGRATION completed"
	MigrationFailed    QEMUEvent = "MIGRATION failed"
)

// WatchQEMU calls hear for each event, in order, and at last with an empty one. It needs no job, and ends with ctx or the connection.
func (c *Conn) WatchQEMU(ctx context.Context, domain virt.Domain, hear func(QEMUEvent)) error {
	events, err := c.SubscribeQEMUEvents(ctx, domain.Name)
	if err != nil {
		return err
	}
	go func() {
		defer hear("")
		for event := range events {
			var details struct{ Status string }
			if json.Unmarshal(event.Details, &details) == nil && details.Status != "" {
				event.Event += " " + details.Status
			}
			hear(QEMUEvent(event.Event))
		}
	}()
	return nil
}

// IsStoppedByCommand tells a guest that was suspended from one that a migration has paused. The daemon marks the domain as tainted.
func (c *Conn) IsStoppedByCommand(domain virt.Domain) (bool, error) {
	text, err := c.QEMUDomainMonitorCommand(domain, `{"execute": "query-status"}`, 0)
	if err != nil {
		return false, err
	}
	var answer struct{ Return struct{ Status string } }
	err = json.Unmarshal([]byte(text), &answer)
	return answer.Return.Status == "paused", err
}
