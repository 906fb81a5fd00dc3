package cli

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/install"
)

// -update spares editing the reference by hand. It is off because it rewrites what this test checks. make docs turns it
// on. There is no gain to measure, and no journal entry.
var update = flag.Bool("update", false, "rewrite the references")

const repo = "../../"

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(repo + path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// generated checks that what follows a document's marker is as wanted.
func generated(t *testing.T, path, want string) {
	written, got, found := strings.Cut(read(t, path), "-->\n")
	switch {
	case !found:
		t.Errorf("%s does not mark where its generated part begins", path)
	case *update:
		os.WriteFile(repo+path, []byte(written+"-->\n"+want), 0o644)
	case got != want:
		t.Errorf("%s is out of date; run `make docs`", path)
	}
}

func TestCommandReference(t *testing.T) {
	var contents, sections strings.Builder
	root := Root()
	for _, cmd := range root.Commands() {
		if cmd.GroupID == "" && !cmd.Hidden {
			t.Errorf("ferry %s is in no chapter; add it to one in cli.go", cmd.Name())
		}
	}
	for _, chapter := range root.Groups() {
		var links []string
		fmt.Fprintf(&sections, "\n## %s\n", chapter.ID)
		for _, cmd := range root.Commands() {
			if cmd.GroupID == chapter.ID {
				links = append(links, fmt.Sprintf("[%s](#ferry-%[1]s)", cmd.Name()))
				describe(&sections, cmd)
			}
		}
		fmt.Fprintf(&contents, "- %s: %s\n", chapter.ID, strings.Join(links, ", "))
	}
	generated(t, "docs/reference/commands.md", "\n"+contents.String()+sections.String())
}

func describe(doc *strings.Builder, cmd *cobra.Command) {
	fmt.Fprintf(doc, "\n### %s\n\n%s.\n", cmd.CommandPath(), cmd.Short)
	if !cmd.HasSubCommands() {
		fmt.Fprintf(doc, "\n    %s\n", strings.TrimSuffix(cmd.UseLine(), " [flags]"))
	}
	if cmd.Long != "" {
		fmt.Fprintf(doc, "\n%s\n", strings.ReplaceAll(cmd.Long, "\n  ", "\n    ")) // so that Markdown keeps indented lines as they are
	}
	heading := "\n| flag | default | |\n| --- | --- | --- |\n"
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if f.Hidden || f.Name == "json" || f.Name == "config" {
			return
		}
		value, usage := pflag.UnquoteUsage(f)
		fmt.Fprintf(doc, "%s| `%s` | %s | %s |\n", heading, strings.TrimSpace("--"+f.Name+" "+value), usual(f), usage)
		heading = ""
	})
	if cmd.Example != "" {
		fmt.Fprintf(doc, "\n```sh\n%s\n```\n", strings.TrimPrefix(strings.ReplaceAll(cmd.Example, "\n  ", "\n"), "  "))
	}
	for _, sub := range cmd.Commands() {
		if !sub.Hidden {
			describe(doc, sub)
		}
	}
}

func TestConfigurationReference(t *testing.T) {
	var doc strings.Builder
	section := func(title string, flags, except *pflag.FlagSet) {
		rows := ""
		flags.VisitAll(func(f *pflag.Flag) {
			if f.Name != "config" && except.Lookup(f.Name) == nil {
				value, usage := pflag.UnquoteUsage(f)
				rows += fmt.Sprintf("| `%s` | %s | %s | %s |\n", f.Name, value, usual(f), usage)
			}
		})
		if rows != "" {
			fmt.Fprintf(&doc, "\n## %s\n\n| key | value | default | |\n| --- | --- | --- | --- |\n%s", title, rows)
		}
	}
	shared := new(pflag.FlagSet)
	new(daemon.Config).AddFlags(shared)
	section("Every daemon", shared, new(pflag.FlagSet))
	for _, role := range install.Daemons {
		cmd, _, _ := Root().Find([]string{install.Verb(role)})
		section("The "+cmd.Name(), cmd.Flags(), shared)
	}
	generated(t, "docs/reference/configuration.md", doc.String())

	for _, port := range regexp.MustCompile(`Port += (\d+)`).FindAllStringSubmatch(read(t, "internal/fleet/fleet.go"), -1) {
		if !strings.Contains(read(t, "docs/reference/configuration.md"), "| "+port[1]+" |") {
			t.Errorf("port %s is not in the reference", port[1])
		}
	}
}

func usual(f *pflag.Flag) string {
	return regexp.MustCompile(`^(false|0|0s|\[\])$`).ReplaceAllString(f.DefValue, "")
}

func TestAPIReference(t *testing.T) {
	table := "\n| call | least role | |\n| --- | --- | --- |\n"
	call := regexp.MustCompile(`((?:  // .*\n)+)  rpc (\w+)(.*)`)
	for _, m := range call.FindAllStringSubmatch(read(t, "api/ferry/v1/service.proto"), -1) {
		role := "operator"
		if strings.Contains(m[3], "NO_SIDE_EFFECTS") {
			role = "viewer"
		}
		comment := strings.Join(strings.Fields(strings.ReplaceAll(m[1], "//", "")), " ")
		table += fmt.Sprintf("| `%s` | %s | %s |\n", m[2], role, strings.TrimPrefix(comment, m[2]+" "))
	}
	generated(t, "docs/reference/api.md", table)
}

// documents lists the pages that tell an operator what to do.
func documents(t *testing.T) []string {
	paths := []string{"README.md", "CONTRIBUTING.md"}
	err := fs.WalkDir(os.DirFS(repo), "docs", func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) == ".md" {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

// Bug 171.
func TestMessagesGiveACommandOnlyFlagsThatItHas(t *testing.T) {
	root, checked := Root(), 0
	advice := regexp.MustCompile(`ferry ((?:[a-z-]+ ){1,2})(?:(?:%\S+|[A-Z]+) )*(--[a-z-]+(?: (?:--[a-z-]+|%\S+|[A-Z0-9]\w*))*)`)
	err := fs.WalkDir(os.DirFS(repo), "internal", func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		for _, m := range advice.FindAllStringSubmatch(read(t, path), -1) {
			cmd, _, _ := root.Find(strings.Fields(m[1]))
			for _, f := range regexp.MustCompile(`--([a-z-]+)`).FindAllStringSubmatch(m[2], -1) {
				if checked++; cmd.Flag(f[1]) == nil && f[1] != "help" {
					t.Errorf("%s advises %q, and %s has no flag %s", path, m[0], cmd.CommandPath(), f[0])
				}
			}
		}
		return err
	})
	if err != nil || checked < 50 {
		t.Errorf("checked only %d flags: %v", checked, err)
	}
}

func TestDocumentsNameOnlyCommandsAndFlagsThatExist(t *testing.T) {
	root := Root()
	root.InitDefaultCompletionCmd()
	mention := regexp.MustCompile("(?m)(?:^ *|[`$&] ?|\\./|sudo |try: )ferry ([a-z][^`|&;#>\n]*)")
	for _, path := range documents(t) {
		for _, m := range mention.FindAllStringSubmatch(read(t, path), -1) {
			line, _, _ := strings.Cut(m[1], ", ")
			line, _, _ = strings.Cut(line, " -- ")
			cmd, args, err := root.Find(strings.Fields(line))
			if err != nil || cmd.HasSubCommands() && len(args) > 0 && cmd.Args != nil && !strings.HasPrefix(args[0], "-") && cmd.ValidateArgs(args[:1]) != nil {
				t.Errorf("%s: there is no `ferry %s`", path, line)
				continue
			}
			for _, f := range regexp.MustCompile(`--([a-z-]+)`).FindAllStringSubmatch(line, -1) {
				if cmd.Flag(f[1]) == nil && f[1] != "help" {
					t.Errorf("%s: %s has no flag %s", path, cmd.CommandPath(), f[0])
				}
			}
		}
	}
}
