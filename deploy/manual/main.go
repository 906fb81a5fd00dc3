// Manual writes the package's documents into the directory that it is given: a page for each of
// ferry's commands into man, and the guides into doc. Run it at the top of the repository.
package main

import (
	"log"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/cobra/doc"

	"github.com/tallowmere/ferry/internal/cli"
	"github.com/tallowmere/ferry/internal/daemon"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: manual DIRECTORY")
	}
	if err := writePages(os.DirFS("."), filepath.Join(os.Args[1], "doc")); err != nil {
		log.Fatal(err)
	}
	dir := filepath.Join(os.Args[1], "man")
	if err := os.MkdirAll(dir, 0o755); err != nil {
		log.Fatal(err)
	}
	root := cli.Root()
	root.DisableAutoGenTag = true
	asMarkdown(root)
	header := &doc.GenManHeader{Section: "1", Source: "Ferry " + daemon.Release, Manual: "Ferry manual"}
	if err := doc.GenManTree(root, header, dir); err != nil {
		log.Fatal(err)
	}
}

var indented = regexp.MustCompile(`(?m)^  `)

// asMarkdown rewrites the commands' help, which is plain text, because cobra reads it as
// Markdown: an indented table would be run together into a paragraph.
func asMarkdown(cmd *cobra.Command) {
	cmd.Long = indented.ReplaceAllString(strings.TrimSpace(cmd.Long), "    ")
	for _, child := range cmd.Commands() {
		asMarkdown(child)
	}
}
