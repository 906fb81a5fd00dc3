package lab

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

// progress tells the user what the lab is doing. Steps and faults overlap, so
// it is safe for concurrent use.
type progress struct {
	began time.Time

	mu    sync.Mutex
	out   io.Writer
	drawn *show.Meter // the last to be updated
}

func newProgress(quiet bool) *progress {
	p := &progress{began: time.Now(), out: os.Stderr}
	if quiet {
		p.out = io.Discard
	}
	return p
}

func (p *progress) say(format string, args ...any) {
	text := strings.ReplaceAll(strings.TrimSpace(fmt.Sprintf(format, args...)), "\n", "\n         ")
	p.mu.Lock()
	defer p.mu.Unlock()
	p.show(nil)
	fmt.Fprintf(p.out, "%6.1fs  %s\n", time.Since(p.began).Seconds(), text)
}

// meter returns a function that shows one job as it goes.
func (p *progress) meter() func(*ferryv1.Job) {
	meter := show.NewMeter(p.out)
	return func(job *ferryv1.Job) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.show(meter)
		meter.Update(job)
	}
}

func (p *progress) clear() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.show(nil)
}

func (p *progress) show(meter *show.Meter) {
	if p.drawn != nil && p.drawn != meter {
		p.drawn.Clear()
	}
	p.drawn = meter
}
