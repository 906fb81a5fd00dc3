package main

import (
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	bugMark = regexp.MustCompile(`knownbug\.Expect\(\w+, (\d+),`)
	// bugRow matches a row of the known issues: a severity, then the bug's number as a link.
	bugRow     = regexp.MustCompile(`(?m)^\|[^|]+\| \[(\d+)\]\(\.\./([^)]+)\) \|`)
	bugMention = regexp.MustCompile(`[Bb]ug (\d+)`)
)

const knownIssues = "docs/known-issues.md"

func TestTheKnownIssuesAreTheBugsThatTestsExpect(t *testing.T) {
	repo := os.DirFS("../..")
	listed := map[string]bool{}
	for _, row := range bugRow.FindAllStringSubmatch(readFile(t, repo, knownIssues), -1) {
		bug, link := row[1], row[2]
		if listed[bug] {
			t.Errorf("%s lists bug %s twice", knownIssues, bug)
		}
		listed[bug] = true
		entries, _ := fs.Glob(repo, fmt.Sprintf("journal/bugs/bug-%02s-*.md", bug))
		if !slices.Equal(entries, []string{link}) {
			t.Errorf("bug %s links to %s, which must be its only journal entry of %q", bug, link, entries)
		}
	}

	marked := markedBugs(t, repo)
	for bug, file := range marked {
		if !listed[bug] {
			t.Errorf("%s expects bug %s, which %s does not list", file, bug, knownIssues)
		}
	}
	for bug := range listed {
		if marked[bug] == "" {
			t.Errorf("%s lists bug %s, which no test expects; see package knownbug", knownIssues, bug)
		}
	}
	for _, mention := range bugMention.FindAllStringSubmatch(readFile(t, repo, "README.md"), -1) {
		if !listed[mention[1]] {
			t.Errorf("README.md names bug %s, which %s does not list", mention[1], knownIssues)
		}
	}
}

// markedBugs gives a file of tests for each bug that some test expects.
func markedBugs(t *testing.T, repo fs.FS) map[string]string {
	marked := map[string]string{}
	err := fs.WalkDir(repo, ".", func(name string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(name, "_test.go") {
			for _, mark := range bugMark.FindAllStringSubmatch(readFile(t, repo, name), -1) {
				marked[mark[1]] = name
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return marked
}
