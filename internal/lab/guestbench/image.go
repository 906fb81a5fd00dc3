package guestbench

import (
	"bufio"
	"bytes"
	"cmp"
	"embed"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/tallowmere/ferry/internal/lab/guestbench/load"
	"github.com/tallowmere/ferry/internal/lab/linux"
)

//go:embed files
var files embed.FS

// software is where this machine's Debian packages have put what the guests run.
type software struct{ postgres, jvm string }

// Check says what this machine lacks to build the guests, or returns nil.
func Check() error {
	_, err := findSoftware()
	return cmp.Or(linux.Check(), err)
}

func findSoftware() (software, error) {
	var missing []string
	find := func(pattern string) string {
		found, _ := filepath.Glob(pattern)
		if len(found) == 0 {
			missing = append(missing, pattern)
			return ""
		}
		return filepath.Dir(filepath.Dir(slices.Max(found)))
	}
	s := software{postgres: find("/usr/lib/postgresql/*/bin/pgbench"), jvm: find("/usr/lib/jvm/java-??-openjdk-amd64/bin/javac")}
	find("/usr/bin/redis-server")
	find("/usr/sbin/mke2fs")
	find("/usr/share/perl/*/Pod")
	if len(missing) > 0 {
		return s, fmt.Errorf("cannot build the guests without %s\n  try: apt-get install postgresql default-jdk-headless redis-server e2fsprogs perl", strings.Join(missing, " and "))
	}
	return s, nil
}

// buildDisks makes a disk for each guest in dir, from this machine's own files.
func buildDisks(dir string, branches int) error {
	s, err := findSoftware()
	if err != nil {
		return err
	}
	prose, err := gatherProse()
	if err != nil {
		return err
	}
	if err := cmp.Or(os.CopyFS(dir, files), os.WriteFile(filepath.Join(dir, "corpus.txt"), []byte(prose), 0o644)); err != nil {
		return err
	}
	accounts, rows := io.Pipe()
	defer accounts.Close()
	go func() { rows.CloseWithError(writeAccounts(rows, prose, branches)) }()

	build := exec.Command("bash", "files/build", s.postgres, s.jvm, fmt.Sprintf("/proc/%d/exe", os.Getpid()), fmt.Sprint(branches))
	build.Dir, build.Stdin = dir, accounts
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build the guests' disks: %w\n%s", err, output)
	}
	return nil
}

// writeAccounts writes the rows of pgbench_accounts. Its own filler is blanks, which would
// compress tenfold.
func writeAccounts(w io.Writer, prose load.Prose, branches int) error {
	const accountsPerBranch = 100_000
	out := bufio.NewWriter(w)
	for i := range branches * accountsPerBranch {
		fmt.Fprintf(out, "%d\t%d\t%d\t%s%s\n", i+1, i/accountsPerBranch+1, rand.IntN(1e6), load.Identifier(), prose.Some(52))
	}
	return out.Flush()
}

var lineOfProse = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9 ,.;:'()-]{40,}$`)

// gatherProse takes every different line of English in Perl's documentation.
func gatherProse() (load.Prose, error) {
	var prose bytes.Buffer
	seen := map[string]bool{}
	err := filepath.WalkDir("/usr/share/perl", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || filepath.Ext(path) != ".pm" && filepath.Ext(path) != ".pod" {
			return err
		}
		text, err := os.ReadFile(path)
		for line := range strings.SplitSeq(string(text), "\n") {
			if !seen[line] && lineOfProse.MatchString(line) {
				seen[line] = true
				prose.WriteString(line + " ")
			}
		}
		return err
	})
	if err == nil && prose.Len() < leastProse {
		err = fmt.Errorf("/usr/share/perl holds only %d bytes of prose, which would compress too well; install perl-modules", prose.Len())
	}
	return load.Prose(prose.String()), err
}
