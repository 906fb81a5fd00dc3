package vet

import "testing"

func TestMetadataKeepsItsComments(t *testing.T) {
	inMetadata := func(text string) string {
		return `<domain><metadata><x:n xmlns:x="urn:x">` + text + `</x:n></metadata></domain>`
	}
	for given, want := range map[string]string{
		inMetadata("<!-- billed monthly -->db"):    inMetadata("<!-- billed monthly -->db"),
		inMetadata("a<!-- R&D's -->b<!---->"):      inMetadata("a<!-- R&D's -->b<!---->"),
		inMetadata("<!--></x:n><fakereboot/>-->"):  inMetadata("<!-->&lt;/x:n>&lt;fakereboot/>-->"),
		inMetadata("<!-- a --!><b/> -->"):          "",
		"<domain><name>a<!--b-->c</name></domain>": "<domain><name>ac</name></domain>",
	} {
		if got, err := Walk(given, func(Part) {}); got != want {
			t.Errorf("%s has become %s, %v", given, got, err)
		}
	}
}
