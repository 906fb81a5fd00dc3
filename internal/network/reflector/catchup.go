package reflector

import (
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A downloadQueue lets only so many downloads go on at once.
type downloadQueue struct {
	active chan struct{} // a token for each that is under way
	slow   chan struct{} // a token for each more that has made way for another
}

func newDownloadQueue() downloadQueue {
	return downloadQueue{make(chan struct{}, maxDownloads), make(chan struct{}, maxSlowDownloads)}
}

// queueFor keeps empty tables apart from those that need only a repair. A host with an empty table
// cannot forward, and after a reflector's restart the whole fleet may be waiting for repairs.
func (r *Reflector) queueFor(has *location.Digest, buckets []int) downloadQueue {
	if hasMostOf(has, buckets) {
		return r.repairs
	}
	return r.fills
}

// catchUp starts sending the buckets in which the peer's digest differs from the
// table, or all of them if it has given none. Any later change is in the log,
// which the peer has been following since it joined.
func (p *peer) catchUp(has *location.Digest) error {
	if p.catchingUp.Load() {
		return evpn.ErrOutOfTurn
	}
	if has == nil {
		has = new(location.Digest)
	}
	p.r.mu.Lock()
	digest := p.r.routes.table.Digest()
	p.r.mu.Unlock()
	buckets := digest.Differs(has)
	if p.Speaker.Ferry && !p.recompared && len(buckets) > fewBuckets && hasMostOf(has, buckets) {
		p.recompared = true
		go p.sendLatest(buckets)
		return nil
	}
	p.catchingUp.Store(true)
	go p.download(p.r.queueFor(has, buckets), buckets)
	return nil
}

// hasMostOf reports whether a table has some route in most of the buckets.
func hasMostOf(table *location.Digest, buckets []int) bool {
	empty := 0
	for _, bucket := range buckets {
		if table[bucket] == 0 {
			empty++
		}
	}
	return empty < len(buckets)/2
}

// sendLatest sends the routes that a peer which was briefly away most likely lacks, and
// has it compare again. That is far less than their buckets, and so needs no turn.
func (p *peer) sendLatest(buckets []int) {
	p.waitOutLag()
	if !p.waitForQuota() {
		return
	}
	p.r.mu.Lock()
	updates := p.r.routes.latestIn(buckets)
	p.r.mu.Unlock()
	p.r.quota.charge(p.Addr, fleet.Bytes(len(updates)), time.Now())

	for updates = evpn.AppendRecompare(updates); len(updates) > 0 && p.Err() == nil; {
		piece := evpn.Cut(updates, max(int(p.r.egress.pieceSize()), evpn.MaxSize))
		updates = updates[len(piece):]
		p.r.egress.download(p, fleet.Bytes(len(piece)), func() {
			p.sending.Lock()
			defer p.sending.Unlock()
			p.send(piece)
		})
	}
	wait.Wake(p.backlogged)
}

func (p *peer) waitOutLag() {
	if lag := p.r.lag.Load(); lag != nil {
		time.Sleep(lag.of(p.jitterShare))
	}
}

// waitForQuota reports false if the session ends first.
func (p *peer) waitForQuota() bool {
	select {
	case <-time.After(p.r.quota.delay(p.Addr, time.Now())):
		return true
	case <-p.Done():
		return false
	}
}

func (p *peer) download(queue downloadQueue, buckets []int) {
	p.waitOutLag()
	if !p.waitForQuota() {
		return
	}
	for len(buckets) > fewBuckets && p.Err() == nil {
		select {
		case queue.active <- struct{}{}:
			buckets = p.takeTurn(queue, buckets)
		case <-p.Done():
		}
	}
	for len(buckets) > 0 && p.Err() == nil {
		_, buckets = p.sendBuckets(nil, buckets)
	}
	// A route may have left a bucket before that was sent, so the table is whole
	// only with the log so far.
	p.sending.Lock()
	p.sendOwed(p.sendUpdates)
	p.caughtUp.Store(p.send(evpn.AppendEndOfRIB(nil)))
	p.sending.Unlock()
	if p.Speaker.Ferry { // a third party may delay its acknowledgements
		p.AwaitAcknowledgements()
	}
	wait.Wake(p.backlogged)
}

// takeTurn sends buckets until the peer stalls, and returns those that are left.
// It gives back the caller's token.
//
// A download that does not fill the link makes way for another: one that has stalled,
// or whose peer installs routes more slowly than they arrive. Only so many do at once. If
// the reflector's own link is full, every download stalls, and more would make it worse.
func (p *peer) takeTurn(queue downloadQueue, buckets []int) []int {
	over := make(chan struct{})
	defer close(over)
	giveBack := sync.OnceFunc(func() { <-queue.active })
	defer giveBack()
	makeWay := sync.OnceFunc(func() {
		go func() {
			select {
			case queue.slow <- struct{}{}:
				giveBack()
				<-over
				<-queue.slow
			case <-over:
			}
		}()
	})

	var buffer []byte
	for before := p.WaitedForReader(); len(buckets) > 0 && p.Err() == nil; {
		stalled := time.AfterFunc(downloadStallTimeout, makeWay)
		buffer, buckets = p.sendBuckets(buffer[:0], buckets)
		if !stalled.Stop() {
			break
		}
		if p.WaitedForReader()-before > slowReaderWait {
			makeWay()
		}
	}
	return buckets
}

// sendBuckets sends about one write's worth, by way of buffer, and returns the
// buckets that are left. The log goes first, so a fresh move overtakes the
// download.
func (p *peer) sendBuckets(buffer []byte, buckets []int) ([]byte, []int) {
	count, size := p.r.bucketsFor(p.r.egress.pieceSize(), buckets)
	p.r.quota.charge(p.Addr, size, time.Now())
	p.r.egress.download(p, size, func() {
		p.sending.Lock()
		defer p.sending.Unlock()
		p.r.mu.Lock()
		for _, bucket := range buckets[:count] {
			buffer = append(buffer, p.r.routes.encoded(bucket)...)
		}
		p.r.mu.Unlock()
		if p.sendLog(p.sendUpdates) {
			p.sendUpdates(buffer)
		}
	})
	return buffer, buckets[count:]
}

// bucketsFor returns how many of the first buckets it takes to pass a size, and their own size.
func (r *Reflector) bucketsFor(wanted fleet.Bytes, buckets []int) (count int, size fleet.Bytes) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ; count < len(buckets) && size <= wanted; count++ {
		size += fleet.Bytes(len(r.routes.encoded(buckets[count])))
	}
	return count, size
}
