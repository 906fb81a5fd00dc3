// Manual writes a manual page for each of ferry's commands into the directory that it is given.
package main

import (
	"log"
	"os"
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
	dir := os.Args[1]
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
