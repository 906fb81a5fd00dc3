package main

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
)

// shipped are the files and folders that the package holds as documents, at their places in the repository.
var shipped = []string{"README.md", "CHANGELOG.md", "SECURITY.md", "docs", "scenarios", "api/ferry/v1",
	"deploy/alerts.yaml", "deploy/dashboard.json", "deploy/examples", "deploy/systemd"}

var link = regexp.MustCompile(`\[([^\[\]]*)\]\(([^)#\s]+)(#[^)\s]*)?\)`)

// writePages copies the manual from the repository into dir.
func writePages(repo fs.FS, dir string) error {
	for _, top := range shipped {
		err := fs.WalkDir(repo, top, func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || !isShipped(name) {
				return err
			}
			text, err := fs.ReadFile(repo, name)
			if err != nil {
				return err
			}
			if path.Ext(name) == ".md" {
				text = []byte(withoutDeadLinks(name, string(text)))
			}
			if err := os.MkdirAll(filepath.Join(dir, path.Dir(name)), 0o755); err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(dir, name), text, 0o644)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func isShipped(name string) bool {
	for _, top := range shipped {
		if name == top || strings.HasPrefix(name, top+"/") {
			return path.Ext(name) != ".go"
		}
	}
	return false
}

// withoutDeadLinks turns each link to a file that the package lacks into words that say where it is.
func withoutDeadLinks(page, text string) string {
	return link.ReplaceAllStringFunc(text, func(whole string) string {
		parts := link.FindStringSubmatch(whole)
		words, target := parts[1], path.Join(path.Dir(page), parts[2])
		if strings.Contains(parts[2], "://") || isShipped(target) {
			return whole
		}
		return fmt.Sprintf("%s (`%s` in Ferry's source)", words, target)
	})
}
