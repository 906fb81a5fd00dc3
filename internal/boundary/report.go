package boundary

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

var outcomes = []trace.Outcome{trace.Moved, trace.Aborted, trace.Refused, trace.InDoubt, trace.Lost}

// checkReport checks a move's final report, if the message has one, and makes its texts printable.
func checkReport(message *agentv1.Progress) (err error) {
	if len(message.GetReport()) == 0 {
		return nil
	}
	var report trace.Report
	if err := json.Unmarshal(message.Report, &report); err != nil {
		return fmt.Errorf("report: %s", printable(err.Error()))
	}
	if err := checkValue("report", reflect.ValueOf(&report).Elem()); err != nil {
		return err
	}
	if !slices.Contains(outcomes, report.Outcome) {
		return fmt.Errorf("report: %.40q is not an outcome", report.Outcome)
	}
	message.Report, err = json.Marshal(report)
	return err
}

// checkValue goes by type, because a report travels as JSON and so has no declared rules.
// A field that is added to it is checked like the others of its type.
func checkValue(name string, value reflect.Value) error {
	possible := true
	switch held := value.Interface().(type) {
	case time.Time:
		possible = held.UTC().Year() >= 1 && held.UTC().Year() < 9000 // leaves room to add durations
	case time.Duration:
		possible = held.Abs() <= longestMove // the wall clock of a restarted agent may have stepped back
	case fleet.Bytes:
		possible = held >= 0 && held <= mostBytesSent
	case float64:
		possible = held >= 0 && held <= 1 // a share
	case int:
		possible = held >= 0 && held <= 1<<31-1
	case bool, uint32, uint64:
	default:
		return checkParts(name, value)
	}
	if !possible {
		return fmt.Errorf("%s: %v is out of range", name, value)
	}
	return nil
}

func checkParts(name string, value reflect.Value) error {
	switch value.Kind() {
	case reflect.String:
		value.SetString(printable(value.String()))
	case reflect.Pointer:
		if !value.IsNil() {
			return checkValue(name, value.Elem())
		}
	case reflect.Struct:
		for field, part := range value.Fields() {
			if err := checkValue(name+"."+field.Name, part); err != nil {
				return err
			}
		}
	case reflect.Slice, reflect.Array:
		if value.Len() > maxReportItems {
			return fmt.Errorf("%s: %d items are more than %d", name, value.Len(), maxReportItems)
		}
		for _, item := range value.Seq2() {
			if err := checkValue(name, item); err != nil {
				return err
			}
		}
	default:
		if kind := value.Kind(); kind != reflect.Uint8 && kind != reflect.Uint64 { // a digest may be anything
			return fmt.Errorf("%s: package boundary has no rule for a %s", name, value.Type())
		}
	}
	return nil
}
