// Package progress tells the user what a lab is doing, a line at a time, with a
// meter for the job that is running. Nothing that it prints is evidence.
package progress

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
)

// A Printer writes to standard error. Steps and faults overlap, so it is safe for
// concurrent use.
type Printer struct {
	// Label follows the time of each message. Set it before the first.
	Label string

	began time.Time

	mu    sync.Mutex
	out   io.Writer
	drawn *show.Meter // the last to be updated
}

// New returns a Printer whose times count from now. A quiet one prints nothing.
func New(quiet bool) *Printer {
	p := &Printer{began: time.Now(), out: os.Stderr}
	if quiet {
		p.out = io.Discard
	}
	return p
}

// Printf prints one message, after the time.
func (p *Printer) Printf(format string, args ...any) {
	text := strings.ReplaceAll(strings.TrimSpace(fmt.Sprintf(format, args...)), "\n", "\n         ")
	p.mu.Lock()
	defer p.mu.Unlock()
	p.switchTo(nil)
	fmt.Fprintf(p.out, "%6.1fs  %s%s\n", time.Since(p.began).Seconds(), p.Label, text)
}

// Meter returns a function that shows one job as it goes.
func (p *Printer) Meter() func(*ferryv1.Job) {
	meter := show.NewMeter(p.out)
	return func(job *ferryv1.Job) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.switchTo(meter)
		meter.Update(job)
	}
}

// Clear removes the meter from the terminal.
func (p *Printer) Clear() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.switchTo(nil)
}

func (p *Printer) switchTo(meter *show.Meter) {
	if p.drawn != nil && p.drawn != meter {
		p.drawn.Clear()
	}
	p.drawn = meter
}
