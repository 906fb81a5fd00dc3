package history

import (
	"bytes"
	"iter"
	"math"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// A move is stored as a line of text, which begins with a newline, and has these fields with a tab
// after each. So one search for "\nTENANT\t" finds a tenant's moves, and nothing else is decoded. A
// later release may add fields at the end.
const (
	tenantField = iota
	vmField
	kindField
	outcomeField
	jobField
	fromField
	toField
	endedField    // in seconds since 1970
	silenceField  // in microseconds; empty if it is not known
	slowdownField // in thousandths; likewise
	fieldCount
)

// kinds has the events that tell of something done to a running VM.
var kinds = map[string]string{events.MoveOutcome: "move", "restart.outcome": "restart", "vm.evacuate": "evacuation"}

var withoutSeparators = strings.NewReplacer("\t", " ", "\n", " ")

// appendLine adds the event's line, unless the event has cost no VM anything.
func appendLine(text []byte, event *ferryv1.Event) []byte {
	details := event.Details
	wasHarmless := event.Outcome == string(trace.Aborted) && details["pause"] == "" && details["slowdown"] == ""
	if kinds[event.Kind] == "" || len(event.Subjects) == 0 || wasHarmless {
		return text
	}
	fields := [fieldCount]string{
		tenantField: details["tenant"], vmField: event.Subjects[0], kindField: kinds[event.Kind], outcomeField: event.Outcome,
		jobField: details["job"], fromField: details["from"], toField: details["to"], endedField: strconv.FormatInt(event.Time.GetSeconds(), 10),
	}
	if pause, err := time.ParseDuration(details["pause"]); err == nil {
		fields[silenceField] = strconv.FormatInt(pause.Microseconds(), 10)
	}
	if share, err := strconv.ParseFloat(details["slowdown"], 64); err == nil {
		fields[slowdownField] = strconv.Itoa(int(math.Round(1000 * share)))
	}
	text = append(text, '\n')
	for _, field := range fields {
		text = append(append(text, withoutSeparators.Replace(field)...), '\t')
	}
	return text
}

// A line is one move's fields.
type line [fieldCount][]byte

// linesOf yields the lines of a tenant, or of all, with their offsets. It begins with the last that lies before end.
func linesOf(text []byte, tenant string, end int) iter.Seq2[int, line] {
	beginning := []byte("\n")
	if tenant != "" {
		beginning = []byte("\n" + tenant + "\t")
	}
	return func(yield func(int, line) bool) {
		var offsets []int
		for at := 0; ; at++ {
			next := bytes.Index(text[at:], beginning)
			if at += next; next < 0 || at >= end {
				break
			}
			offsets = append(offsets, at)
		}
		for i := len(offsets) - 1; i >= 0; i-- {
			var l line
			rest := text[offsets[i]+1:]
			for field := range l {
				l[field], rest, _ = bytes.Cut(rest, []byte("\t"))
			}
			if !yield(offsets[i], l) {
				return
			}
		}
	}
}

// number is zero for an empty field.
func (l *line) number(field int) (n int64) {
	for _, digit := range l[field] {
		n = 10*n + int64(digit-'0')
	}
	return n
}

func (l *line) silence() time.Duration {
	return time.Duration(l.number(silenceField)) * time.Microsecond
}
func (l *line) slowdown() float64 { return float64(l.number(slowdownField)) / 1000 }

func (l *line) describe() *ferryv1.PastMove {
	move := &ferryv1.PastMove{
		Ended: &timestamppb.Timestamp{Seconds: l.number(endedField)}, Vm: string(l[vmField]), Tenant: string(l[tenantField]), Kind: string(l[kindField]),
		From: string(l[fromField]), To: string(l[toField]), Outcome: string(l[outcomeField]), Job: string(l[jobField]),
	}
	if len(l[silenceField]) > 0 {
		move.Silence = durationpb.New(l.silence())
	}
	if len(l[slowdownField]) > 0 {
		move.Slowdown = new(l.slowdown())
	}
	return move
}
