// Package show puts what the API says into words for an operator.
//
// A refusal says why, what is true now and what to try. Nothing here decides
// anything, and every number comes from the controller.
package show

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Time rounds d to two or three figures.
func Time(d time.Duration) string {
	switch {
	case d >= time.Minute:
		d = d.Round(time.Second)
	case d >= time.Second:
		d = d.Round(100 * time.Millisecond)
	case d >= 100*time.Millisecond:
		d = d.Round(time.Millisecond)
	case d > 0:
		return strings.TrimSuffix(fmt.Sprintf("%.1f", d.Seconds()*1000), ".0") + "ms"
	}
	if s := d.String(); strings.HasSuffix(s, "m0s") {
		return strings.TrimSuffix(s, "0s")
	}
	return d.String()
}

func span(d *durationpb.Duration) string { return Time(d.AsDuration()) }
func size(bytes int64) string            { return fleet.Bytes(bytes).String() }
func speed(rate float64) string          { return fleet.Rate(rate).String() }

// Count writes a number with its noun: "1 VM", "2 VMs".
func Count(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// Names lists the first few names, and counts the rest.
func Names(names []string) string {
	switch n := len(names); {
	case n <= 1:
		return strings.Join(names, "")
	case n <= namesShown+1:
		return strings.Join(names[:n-1], ", ") + " and " + names[n-1]
	default:
		return fmt.Sprintf("%s and %d more", strings.Join(names[:namesShown], ", "), n-namesShown)
	}
}

// A table aligns rows into columns.
type table struct {
	*tabwriter.Writer
	buffer *bufio.Writer // or each cell and each gap would take a system call
}

func newTable(w io.Writer, heading ...any) table {
	buffer := bufio.NewWriter(w)
	t := table{tabwriter.NewWriter(buffer, 0, 0, 2, ' ', 0), buffer}
	t.row(heading...)
	return t
}

// Flush prints the rows so far. Like all printing here, it ignores failure.
func (t table) Flush() {
	_ = t.Writer.Flush()
	_ = t.buffer.Flush()
}

func (t table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = fmt.Sprint(cell)
	}
	fmt.Fprintln(t, strings.TrimRight(strings.Join(texts, "\t"), "\t"))
}

// printLongTable prints what a table would, several times faster, and keeps no row. row appends a row's cells.
func printLongTable(w io.Writer, rows int, heading []string, row func(i int, cells []string) []string) {
	each := func(use func(cells []string)) {
		use(heading)
		for i, cells := 0, []string(nil); i < rows; i++ {
			cells = row(i, cells[:0])
			use(cells)
		}
	}
	widths := make([]int, len(heading))
	each(func(cells []string) {
		for i, cell := range cells {
			widths[i] = max(widths[i], utf8.RuneCountInString(cell)+2)
		}
	})
	buffer, spaces := bufio.NewWriterSize(w, 1<<16), strings.Repeat(" ", slices.Max(widths))
	each(func(cells []string) {
		line, last := buffer.AvailableBuffer(), len(cells)-1
		for i, cell := range cells[:last] {
			line = append(append(line, cell...), spaces[:widths[i]-utf8.RuneCountInString(cell)]...)
		}
		_, _ = buffer.Write(append(append(line, cells[last]...), '\n'))
	})
	_ = buffer.Flush()
}
