package history

import "time"

const (
	// keptFor lets a rollout of ten nights be read 90 days after its end.
	keptFor = 100 * 24 * time.Hour

	// maxBytes bounds what the ledger keeps. It is two to three million moves: see journal/tenants.md.
	maxBytes = 48 << 20

	// eventsPerVolume is a tenth of what the event log keeps, so a volume is written long before its
	// events are replaced. In a rollout that is 2,500 moves, and a write of about 50 kB.
	eventsPerVolume = 5000

	// followInterval is how often the archive looks whether a volume is due. It is a guess. The event
	// log would have to take 20,000 events a second to outrun it.
	followInterval = 2 * time.Second

	// These bound the volumes of one write that drops some, and of one read, at about a megabyte.
	maxDropped     = 16
	volumesPerRead = 16

	// maxPage bounds the moves of one answer, at about 1 MB.
	maxPage = 10_000
)
