package main

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

func readFile(t *testing.T, files fs.FS, name string) string {
	t.Helper()
	text, err := fs.ReadFile(files, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// relativeLinks lists the targets of a Markdown page's links, other than those to other sites.
func relativeLinks(page string) (targets []string) {
	prose := codeSpan.ReplaceAllString(codeBlock.ReplaceAllString(page, ""), "")
	for _, match := range link.FindAllStringSubmatch(prose, -1) {
		if !strings.Contains(match[1], "://") {
			targets = append(targets, match[1])
		}
	}
	return targets
}

// anchors lists the anchors that GitHub gives to a Markdown page's headings.
func anchors(page string) (all []string) {
	for _, match := range heading.FindAllStringSubmatch(codeBlock.ReplaceAllString(page, ""), -1) {
		words := punctuation.ReplaceAllString(strings.ToLower(match[1]), "")
		all = append(all, strings.ReplaceAll(words, " ", "-"))
	}
	return all
}

// followLink reports an error unless the link in the file from leads to a file, and to a heading if it names one.
func followLink(files fs.FS, from, target string) error {
	name, anchor, _ := strings.Cut(target, "#")
	to := from
	if name != "" {
		to = path.Join(path.Dir(from), name)
	}
	if anchor == "" {
		_, err := fs.Stat(files, to)
		return err
	}
	page, err := fs.ReadFile(files, to)
	if err != nil {
		return err
	}
	if !slices.Contains(anchors(string(page)), anchor) {
		return fmt.Errorf("%s has no heading with the anchor #%s", to, anchor)
	}
	return nil
}

func TestEveryLinkInTheMarkdownFilesResolves(t *testing.T) {
	repo := os.DirFS("../..")
	err := fs.WalkDir(repo, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && strings.HasPrefix(entry.Name(), "."):
			return fs.SkipDir
		case path.Ext(name) != ".md":
			return nil
		}
		for _, target := range relativeLinks(readFile(t, repo, name)) {
			if err := followLink(repo, name, target); err != nil {
				t.Errorf("%s has a broken link to %s: %v", name, target, err)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	const page = "# QEMU's `stop`\n" +
		"```sh\n# a comment\n[in a block](gone.md)\n```\n" +
		"`f[i](gone)` [a site](https://example.com/gone)\n" +
		"[up](../README.md) [a folder](../docs/) [a heading](#qemus-stop) [a heading elsewhere](../README.md#ferry)\n" +
		"[no file](README.md) [no heading](../README.md#qemus-stop) [no heading here](#a-comment)\n"
	files := fstest.MapFS{"README.md": {Data: []byte("# Ferry\n")}, "docs/page.md": {Data: []byte(page)}}

	targets := relativeLinks(page)
	broken := slices.DeleteFunc(slices.Clone(targets), func(target string) bool { return followLink(files, "docs/page.md", target) == nil })
	if want := []string{"README.md", "../README.md#qemus-stop", "#a-comment"}; len(targets) != 7 || !slices.Equal(broken, want) {
		t.Errorf("of the links %q, these were found broken: %q; want %q of seven", targets, broken, want)
	}
}

func TestEveryAlertLinksToTheRunbook(t *testing.T) {
	repo := os.DirFS("../..")
	alerts := readFile(t, repo, "deploy/alerts.yaml")
	links := regexp.MustCompile(`runbook: (\S+#\S+)`).FindAllStringSubmatch(alerts, -1)
	if want := strings.Count(alerts, "- alert:"); len(links) != want {
		t.Errorf("deploy/alerts.yaml has %d alerts, but %d links to the runbook", want, len(links))
	}
	for _, match := range links {
		if err := followLink(repo, ".", match[1]); err != nil {
			t.Errorf("deploy/alerts.yaml has a broken link to %s: %v", match[1], err)
		}
	}
}

// A daemon reads the list of members only when it starts.
func TestAChangeOfTheStoresMembersEndsWithARestartOfTheOtherDaemons(t *testing.T) {
	_, procedure, _ := strings.Cut(readFile(t, os.DirFS("../.."), "docs/install.md"), "### Change the members")
	procedure, _, _ = strings.Cut(procedure, "###")
	if !strings.Contains(procedure, "Restart every controller, reflector and agent") {
		t.Errorf("the procedure lacks that step:%s", procedure)
	}
}

func TestTheJournalsIndexListsEveryEntry(t *testing.T) {
	for _, folder := range []string{"journal", "journal/bugs"} {
		journal := os.DirFS("../../" + folder)
		entries, err := fs.Glob(journal, "*.md")
		if err != nil {
			t.Fatal(err)
		}
		listed := relativeLinks(readFile(t, journal, "README.md"))
		for _, entry := range entries {
			if entry != "README.md" && !slices.Contains(listed, entry) {
				t.Errorf("%[1]s/%[2]s is not in the index; add a row for it to %[1]s/README.md", folder, entry)
			}
		}
	}
}
