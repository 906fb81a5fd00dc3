package vet

import (
	"testing"

	"github.com/tallowmere/ferry/internal/system/knownbug"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestMetadataKeepsItsComments(t *testing.T) {
	bug := knownbug.Expect(t, 854, `"urn:x">db</x:n>`)
	defer bug.End()
	const domain = `<domain><metadata><x:n xmlns:x="urn:x"><!-- billed monthly -->db</x:n></metadata></domain>`
	if got := must.Get(Walk(domain, func(Part) {})); got != domain {
		bug.Errorf("the definition has become %s", got)
	}
}
