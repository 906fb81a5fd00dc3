package main

import (
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

var (
	bugMark = regexp.MustCompile(`knownbug\.Expect\(\w+, (\d+),`)
	bugLine = regexp.MustCompile(`(?m)^- \*\*Bug (\d+)\.\*\* `)
)

func TestTheKnownIssuesAreTheBugsThatTestsExpect(t *testing.T) {
	repo := os.DirFS("../..")
	_, section, found := strings.Cut(readFile(t, repo, "README.md"), "\n## Known issues\n")
	if !found {
		t.Fatal(`README.md has no "Known issues"`)
	}
	section, _, _ = strings.Cut(section, "\n## ")
	listed := map[string]bool{}
	for _, line := range bugLine.FindAllStringSubmatch(section, -1) {
		bug := line[1]
		if listed[bug] {
			t.Errorf("README.md lists bug %s twice", bug)
		}
		listed[bug] = true
		if entries, _ := fs.Glob(repo, fmt.Sprintf("journal/bug-%02s-*.md", bug)); len(entries) != 1 {
			t.Errorf("bug %s must have one entry in the journal, and has %q", bug, entries)
		}
	}

	marked := markedBugs(t, repo)
	for bug, file := range marked {
		if !listed[bug] {
			t.Errorf("%s expects bug %s, which README.md does not list under its known issues", file, bug)
		}
	}
	for bug := range listed {
		if marked[bug] == "" {
			t.Errorf("README.md lists bug %s, which no test expects; see package knownbug", bug)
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
