package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	dto "github.com/prometheus/client_model/go"

	"github.com/tallowmere/ferry/internal/system/must"
)

var (
	metricInQuery = regexp.MustCompile(`ferry_\w+`)
	labelInQuery  = regexp.MustCompile(`\{\{(\w+)\}\}|(\w+)(?:=|!=|=~)"`) // in a legend, or in a selector
)

// checkDashboard fails if a query of the Grafana dashboard does not parse, or names
// a metric or a label that no daemon serves.
func (l *lab) checkDashboard(families map[string]*dto.MetricFamily) {
	var dashboard struct {
		Panels []struct {
			Type, Title string
			Targets     []struct{ Expr, LegendFormat string }
		}
	}
	must.Do(l.t, json.Unmarshal(must.Get(os.ReadFile("../deploy/dashboard.json")), &dashboard))
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for i, panel := range dashboard.Panels {
		if len(panel.Targets) == 0 && panel.Type != "row" {
			l.t.Errorf("the panel %q has no query", panel.Title)
		}
		for j, query := range panel.Targets {
			rules += fmt.Sprintf("  - {record: panel_%d_%d, expr: %q}\n", i, j, strings.ReplaceAll(query.Expr, "$__rate_interval", "1m"))
			for _, name := range unknownNames(families, query.Expr+" "+query.LegendFormat) {
				l.t.Errorf("the panel %q uses %s, which no daemon has", panel.Title, name)
			}
		}
	}
	path := filepath.Join(l.t.TempDir(), "rules.yaml")
	must.Do(l.t, os.WriteFile(path, []byte(rules), 0o644))
	l.shell("promtool check rules " + path)
}

func unknownNames(families map[string]*dto.MetricFamily, query string) (unknown []string) {
	labels := map[string]bool{"instance": true, "job": true} // Prometheus adds these
	for _, name := range metricInQuery.FindAllString(query, -1) {
		family := families[strings.TrimSuffix(name, "_bucket")]
		if family == nil {
			unknown = append(unknown, "the metric "+name)
			continue
		}
		for _, label := range family.Metric[0].Label {
			labels[label.GetName()] = true
		}
	}
	for _, match := range labelInQuery.FindAllStringSubmatch(query, -1) {
		if label := match[1] + match[2]; !labels[label] {
			unknown = append(unknown, "the label "+label)
		}
	}
	return unknown
}
