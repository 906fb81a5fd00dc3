package main

import (
	"flag"
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

var updateReadme = flag.Bool("update", false, "rewrite the README's known issues from "+knownIssues)

const (
	issuesHeading = "## Known issues\n"
	issuesTable   = "| Symptom | Trigger | Remedy |\n| --- | --- | --- |\n"
	issuesShown   = 10
)

var linkTarget = regexp.MustCompile(`\]\([^):]+\)`)

func TestTheReadmeEndsWithEveryKnownIssue(t *testing.T) {
	repo := os.DirFS("../..")
	readme, rows := readFile(t, repo, "README.md"), issueRows(readFile(t, repo, knownIssues))
	want, _, _ := strings.Cut(readme, issuesHeading)
	want += fmt.Sprintf("%s\nThese are the worst of [the known issues](%s).\n\n%s%s\n<details>\n<summary>The other %d</summary>\n\n%[3]s%[6]s\n</details>\n",
		issuesHeading, knownIssues, issuesTable, strings.Join(rows[:issuesShown], ""), len(rows)-issuesShown, strings.Join(rows[issuesShown:], ""))
	if *updateReadme {
		must.Do(t, os.WriteFile("../../README.md", []byte(want), 0o644))
	} else if readme != want {
		t.Error("the README's known issues are out of date; run: go test ./cmd/ferry -run Readme -update")
	}
}

// issueRows returns each issue's symptom, trigger and remedy, with links from the repository's root.
// Those whose severity or heading begins with "Lost data" or "Lost writes" come first.
func issueRows(page string) []string {
	page = linkTarget.ReplaceAllStringFunc(page, func(link string) string {
		target := link[2 : len(link)-1]
		if strings.HasPrefix(target, "#") {
			target = path.Base(knownIssues) + target
		}
		return "](" + path.Join(path.Dir(knownIssues), target) + ")"
	})
	var losses, others []string
	var section string
	for line := range strings.Lines(page) {
		if strings.HasPrefix(line, "#") {
			section = line
		}
		cells := strings.Split(line, " | ")
		if !strings.HasPrefix(line, "| ") || slices.Contains(cells, "Trigger") || slices.Contains(cells, "---") {
			continue
		}
		row := "| " + strings.TrimPrefix(strings.Join(cells[len(cells)-3:], " | "), "| ")
		if strings.HasPrefix(section, "### Lost data") || cells[0] == "| Lost writes" {
			losses = append(losses, row)
		} else {
			others = append(others, row)
		}
	}
	return append(losses, others...)
}
