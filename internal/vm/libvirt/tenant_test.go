package libvirt

import (
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestATenantIsTakenFromMetadata(t *testing.T) {
	nova := func(name string) string {
		return `<nova:instance xmlns:nova='http://openstack.org/xmlns/libvirt/nova/1.1'><nova:name>db</nova:name><nova:owner>
			<nova:user uuid='u1'>ann</nova:user><nova:project uuid='p1'>` + name + `</nova:project></nova:owner></nova:instance>`
	}
	tests := []struct {
		metadata string
		from     TenantSource
		want     string
	}{
		{nova("acme"), NovaProject, "acme"},
		{nova("Acme &amp; Sons"), NovaProject, "p1"},
		{nova(""), NovaProject, "p1"},
		{nova("acme"), "nova:project@uuid", "p1"},
		{nova("acme"), "nova:project@id", ""},
		{nova("acme"), "", ""},
		{nova("acme"), "other:project", ""},
		{`<site:customer xmlns:site='urn:site'> bank </site:customer>`, "customer", "bank"},
		{"", NovaProject, ""},
	}
	for _, test := range tests {
		if got := must.Get(Parse("<domain><metadata>" + test.metadata + "</metadata></domain>")).Tenant(test.from); got != test.want {
			t.Errorf("%q finds %q in %s, want %q", test.from, got, test.metadata, test.want)
		}
	}
}
