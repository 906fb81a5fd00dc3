package fencing

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 2018.
func TestNoMistakeInTheOptionsShowsAPassword(t *testing.T) {
	for _, password := range []string{"*hunter2", "x,hunter2", "x, hunter2,hunter2", "{hunter2}", "[hunter2]", "x},hunter2", "!hunter2", "&hunter2", "@hunter2", "%hunter2", `"hunter2`, `"\hunter2"`, "|hunter2", "x: hunter2"} {
		for _, file := range []string{"options:\n  password: %s\n", "options: {password: %s}", "hosts: {a: {password: %s}}", "{options: {password:%s}}"} {
			file = strings.Replace(file, "%s", password, 1)
			if _, err := readOptions(write(t, file)); err != nil && strings.Contains(err.Error(), "hunter2") {
				t.Errorf("%q: %v", file, err)
			}
		}
	}
}

// Bugs 2018 and 2045.
func TestAnAgentsErrorShowsItsCauseAndNoSecret(t *testing.T) {
	const script = `#!/bin/sh
echo "Basic $(printf 'admin:hunter2 x' | base64) hunter2+x $(grep -e ^url -e ^token | tr '\n' ' ')"
printf 'Connection refused\n\nERROR: Please use '"'-h'"' for usage\n\n'
exit 1
`
	options := "hosts: {a: {username: admin, password: hunter2 x, token: hunter2 xylophone, url: 'https://me:opensesame@bmc'}}"
	said := must.Get(New(write(t, script), write(t, options))).CheckOff(t.Context(), "a").Error()
	for text, wanted := range map[string]bool{"Connection refused": true, "url=https://me:": true, "usage": false, "hunter2": false, "YWRtaW46": false, "ylophone": false, "sesame": false} {
		if strings.Contains(said, text) != wanted {
			t.Errorf("the error has %q: %t\n%s", text, !wanted, said)
		}
	}
}
