// Package cputime attributes a process's CPU time to its moves. Each move has an account.
//
// Work that never blocks is timed exactly, by its thread's clock. A channel's work cannot be,
// because it passes through sockets, the scheduler and the garbage collector. So all the rest of
// the process's time, including unrelated work, is shared among the open accounts in proportion to
// the bytes that each has moved. A period in which no account has moved a byte is charged to none.
package cputime

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// OfProcess is how long all the threads of this process have run.
func OfProcess() time.Duration { return read(unix.CLOCK_PROCESS_CPUTIME_ID) }

// OfThread is how long the calling thread has run.
func OfThread() time.Duration { return read(unix.CLOCK_THREAD_CPUTIME_ID) }

func read(clock int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(clock, &now) // Linux always has both clocks
	return time.Duration(now.Nano())
}

// A Timer adds up the CPU time of work that never waits. It is safe for concurrent use.
type Timer struct{ spent atomic.Int64 }

// timed is the sum of all timers.
var timed atomic.Int64

// Time calls work, and adds its CPU time to t. No Account is charged for that time.
func (t *Timer) Time(work func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := OfThread()
	err := work()
	took := int64(OfThread() - before)
	t.spent.Add(took)
	timed.Add(took)
	return err
}

// Spent is the time of all the work so far.
func (t *Timer) Spent() time.Duration { return time.Duration(t.spent.Load()) }

// An Account is one transfer's share of the time that no Timer has counted.
type Account struct {
	moved   func() fleet.Bytes
	paidFor fleet.Bytes
	spent   time.Duration
}

var books = struct {
	sync.Mutex
	open   map[*Account]fleet.Bytes // with the bytes that each has yet to pay for
	shared time.Duration            // the untimed time, when it was last shared out
}{open: map[*Account]fleet.Bytes{}}

// Open begins an account, which the caller must close. moved counts the transfer's bytes so far.
func Open(moved func() fleet.Bytes) *Account {
	books.Lock()
	defer books.Unlock()
	shareOut()
	a := &Account{moved: moved, paidFor: moved()}
	books.open[a] = 0
	return a
}

// Spent is the account's share so far.
func (a *Account) Spent() time.Duration {
	books.Lock()
	defer books.Unlock()
	shareOut()
	return a.spent
}

// Close fixes the account's share, and returns it. It may be called again.
func (a *Account) Close() time.Duration {
	books.Lock()
	defer books.Unlock()
	shareOut()
	delete(books.open, a)
	a.moved = nil // the closure would keep the transfer's tables alive
	return a.spent
}

func shareOut() {
	untimed := max(OfProcess()-time.Duration(timed.Load()), books.shared)
	var total fleet.Bytes
	for a := range books.open {
		books.open[a] = a.moved() - a.paidFor
		total += books.open[a]
	}
	for a, unpaid := range books.open {
		if unpaid > 0 {
			a.paidFor += unpaid
			a.spent += time.Duration(float64(untimed-books.shared) * float64(unpaid) / float64(total))
		}
	}
	books.shared = untimed
}
