package fencing

import (
	"cmp"
	"encoding/base64"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// This file decides how much of an agent's output others get to read.

// usageHint ends most failures of ClusterLabs' agents, whatever their cause.
const usageHint = "Please use '-h' for usage"

// quote returns the end of an agent's output as one line, without the passwords among the options.
func (o options) quote(output string) string {
	var lines []string
	for line := range strings.Lines(o.hideSecrets(output)) {
		if line = strings.TrimSpace(line); line != "" && !strings.HasSuffix(line, usageHint) {
			lines = append(lines, line)
		}
	}
	said := strings.Join(lines[max(len(lines)-quotedLines, 0):], " | ")
	return strings.ToValidUTF8(said[max(len(said)-maxQuotedBytes, 0):], "?")
}

var passwordInURL = regexp.MustCompile(`://[^/:@]*:(.+)@`)

// hideSecrets knows each password as it is, and in the forms that shells, Python and HTTP give it.
func (o options) hideSecrets(output string) string {
	var secrets []string
	for key, value := range o { // any order
		if inURL := passwordInURL.FindStringSubmatch(value); inURL != nil {
			value = inURL[1]
		} else if !secretName.MatchString(key) {
			continue
		}
		basic := base64.StdEncoding.EncodeToString([]byte(cmp.Or(o["username"], o["login"]) + ":" + value))
		escaped := strings.ReplaceAll(value, `\`, `\\`)
		secrets = append(secrets, value, basic, url.QueryEscape(value), url.PathEscape(value), escaped, strings.ReplaceAll(escaped, `'`, `\'`),
			strings.ReplaceAll(escaped, `"`, `\"`), strings.ReplaceAll(value, `'`, `'"'"'`))
	}
	slices.SortFunc(secrets, func(a, b string) int { return cmp.Compare(len(b), len(a)) }) // one may contain another
	var pairs []string
	for _, secret := range secrets {
		pairs = append(pairs, secret, "(hidden)")
	}
	return strings.NewReplacer(pairs...).Replace(output)
}

// quotedOutput matches what exit.Error quotes, even if that has been cut short.
var quotedOutput = regexp.MustCompile(`(the fence agent exited with code \d+ from the action "\w+"), and said "(\\.|[^"\\])*"?`)

// WithoutOutput removes an agent's own words from a message. Those may hold a secret that Ferry does
// not know, such as one that the agent has read from a file.
func WithoutOutput(message string) string { return quotedOutput.ReplaceAllString(message, "$1") }
