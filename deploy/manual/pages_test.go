package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestThePackagesManualHasTheAPIAndNoDeadLink(t *testing.T) {
	dir := t.TempDir()
	must.Do(t, writePages(os.DirFS("../.."), dir))
	manual := os.DirFS(dir)
	_, err := fs.Stat(manual, "api/ferry/v1/service.proto")
	must.Do(t, err)

	relative, links := regexp.MustCompile(`\]\(([^)#:\s]+)[)#]`), 0
	must.Do(t, fs.WalkDir(manual, ".", func(page string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(page) != ".md" {
			return err
		}
		for _, match := range relative.FindAllSubmatch(must.Get(fs.ReadFile(manual, page)), -1) {
			links++
			if _, err := fs.Stat(manual, path.Join(path.Dir(page), string(match[1]))); err != nil {
				t.Errorf("%s has a dead link: %v", page, err)
			}
		}
		return nil
	}))
	if links == 0 {
		t.Error("the manual has no links")
	}
}
