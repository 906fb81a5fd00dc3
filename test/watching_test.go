package test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/tallowmere/ferry/api/client"
)

// -update spares editing the reference by hand. It is off because it rewrites what this test checks. make docs turns it
// on. There is no gain to measure, and no journal entry.
var update = flag.Bool("update", false, "rewrite the reference of metrics")

func (l *lab) cluster() client.Config {
	l.t.Helper()
	config, err := client.ReadConfig(filepath.Join(l.dir, client.ConfigFile))
	if err != nil {
		l.t.Fatal(err)
	}
	return config
}

// shell runs a script where the lab's operator sits, and returns what it prints.
func (l *lab) shell(script string, env ...string) string {
	l.t.Helper()
	cmd := exec.CommandContext(l.t.Context(), "nsenter", "--net="+l.cluster().Netns, "bash", "-euo", "pipefail", "-c", script)
	cmd.Env = append(env, "PATH="+os.Getenv("PATH"))
	out, err := cmd.CombinedOutput()
	if err != nil {
		l.t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return string(out)
}

// scrape waits until a daemon is well, has promtool lint its metrics, and returns
// Ferry's own.
func (l *lab) scrape(addr string) map[string]*dto.MetricFamily {
	l.t.Helper()
	l.shell(`timeout 60 sh -c 'until curl -fsS http://$ADDR:7409/healthz; do sleep 0.1; done'`, "ADDR="+addr)
	l.shell(`curl -fsS http://$ADDR:7409/metrics | promtool check metrics`, "ADDR="+addr)
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(strings.NewReader(l.shell("curl -fsS http://" + addr + ":7409/metrics")))
	if err != nil {
		l.t.Fatal(err)
	}
	maps.DeleteFunc(families, func(name string, _ *dto.MetricFamily) bool { return !strings.HasPrefix(name, "ferry_") })
	return families
}

// scrapeLeader waits out any election, and names the controller that leads.
func (l *lab) scrapeLeader() (node string, families map[string]*dto.MetricFamily) {
	l.t.Helper()
	l.until("a controller leads", func() bool {
		for i, addr := range l.cluster().Controllers {
			node, families = fmt.Sprint("controller", i), l.scrape(addr.String())
			if families["ferry_controller_endpoints_lagging"] != nil { // the last that a leader measures
				return true
			}
		}
		return false
	})
	return node, families
}

func TestMetricsAreAsDocumented(t *testing.T) {
	l := newLab(t, threeRacks).up()
	l.ferry("move", "web-0")
	l.startPaused("r0") // some metrics are of jobs under way

	_, families := l.scrapeLeader()
	store, reflector, agent := "10.0.1.1", "10.0.2.1", "10.1.0.2"
	for _, addr := range append(strings.Fields(strings.Trim(fmt.Sprint(l.cluster().Controllers), "[]")), store, reflector, agent) {
		maps.Copy(families, l.scrape(addr))
	}

	const path = "../docs/reference/metrics.md"
	reference := metricsReference(families)
	if *update {
		os.WriteFile(path, []byte(reference), 0o644)
	} else if written, _ := os.ReadFile(path); string(written) != reference {
		t.Errorf("%s is out of date; run `make docs`", path)
	}

	alerts, err := os.ReadFile("../deploy/alerts.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`ferry_\w+`).FindAllString(string(alerts), -1) {
		if families[strings.TrimSuffix(name, "_bucket")] == nil {
			t.Errorf("an alert uses %s, which no daemon has", name)
		}
	}
	l.shell("promtool check rules ../deploy/alerts.yaml && promtool test rules ../deploy/alerts_test.yaml")
	l.checkDashboard(families)
}

func metricsReference(families map[string]*dto.MetricFamily) string {
	var doc strings.Builder
	doc.WriteString(`# Metrics

<!-- Written by "make docs", from what the daemons of a running lab serve. -->

Every daemon serves ` + "`/metrics` and `/healthz`" + ` on its metrics-port (7409 unless set), over plain HTTP, and logs JSON lines to standard
error. Go's and the process's usual metrics are there too.
[deploy/alerts.yaml](../../deploy/alerts.yaml) has example alerts, and [deploy/dashboard.json](../../deploy/dashboard.json) is a dashboard to import into Grafana.
`)
	for _, daemon := range []string{"", "controller", "agent", "reflector", "store"} {
		title := "Every daemon"
		if daemon != "" {
			title = "The " + daemon
		}
		fmt.Fprintf(&doc, "\n## %s\n\n| metric | type | labels | meaning |\n| --- | --- | --- | --- |\n", title)
		for _, name := range slices.Sorted(maps.Keys(families)) {
			if regexp.MustCompile(`^ferry_(?:(controller|agent|reflector|store)_)?`).FindStringSubmatch(name)[1] != daemon {
				continue
			}
			var labels []string
			for _, label := range families[name].Metric[0].Label {
				labels = append(labels, label.GetName())
			}
			fmt.Fprintf(&doc, "| `%s` | %s | %s | %s |\n", name, strings.ToLower(families[name].GetType().String()), strings.Join(labels, ", "), families[name].GetHelp())
		}
	}
	return doc.String()
}

func TestTheAPIsExamplesWorkWithCurl(t *testing.T) {
	l := newLab(t, twoTenants).up()
	reference, err := os.ReadFile("../docs/reference/api.md")
	if err != nil {
		t.Fatal(err)
	}
	var script string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(reference), -1) {
		script += block[1]
	}
	cluster := l.cluster()
	out := l.shell(script, "CERTS="+cluster.Certs, "CONTROLLERS="+strings.Trim(fmt.Sprint(cluster.Controllers), "[]"))
	if !strings.Contains(out, "drained") || !strings.HasSuffix(out, "true\n") || strings.HasPrefix(l.vm("db-0").Host, "r0") {
		t.Errorf("the examples did not drain r0, and find it safe:\n%s", out)
	}
}
