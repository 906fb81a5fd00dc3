package main

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// The Makefile selects tests by these lists. A test that was renamed would still run
// somewhere, but `make test` would silently stop covering its promise.
func TestTheListsOfTestsNameTestsThatExist(t *testing.T) {
	repo := os.DirFS("../..")
	for list, dirs := range map[string][]string{
		"test/core.txt":       {"test"},
		"test/long.txt":       {"test"},
		"test/needs-root.txt": {"api", "cmd", "internal"},
		"test/timed.txt":      {"internal"},
	} {
		names := testNames(t, repo, dirs)
		for line := range strings.Lines(string(must.Get(fs.ReadFile(repo, list)))) {
			line = strings.TrimSpace(line)
			top, _, _ := strings.Cut(line, "/")
			switch {
			case line == "" || line[0] == '#':
			case top == ".":
				if _, err := fs.Stat(repo, line[len("./"):]); err != nil {
					t.Errorf("%s lists the package %s: %v", list, line, err)
				}
			case !strings.HasPrefix(top, "Test") || !slices.ContainsFunc(names, regexp.MustCompile(top).MatchString):
				t.Errorf("%s lists %s, and no test has that name", list, line)
			}
		}
	}
}

func testNames(t *testing.T, repo fs.FS, dirs []string) (names []string) {
	declaration := regexp.MustCompile(`(?m)^func (Test\w+)`)
	for _, dir := range dirs {
		must.Do(t, fs.WalkDir(repo, dir, func(name string, _ fs.DirEntry, err error) error {
			if err == nil && strings.HasSuffix(name, "_test.go") {
				for _, match := range declaration.FindAllSubmatch(must.Get(fs.ReadFile(repo, name)), -1) {
					names = append(names, string(match[1]))
				}
			}
			return err
		}))
	}
	return names
}
