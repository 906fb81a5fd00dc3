package libvirt

import (
	"encoding/xml"
	"fmt"
	"regexp"
	"strings"
)

// A TenantSource says where a domain's metadata names its tenant: ELEMENT for that element's text, or
// ELEMENT@ATTRIBUTE. The element may have its prefix. The empty TenantSource finds no tenant.
type TenantSource string

// NovaProject is the default.
const NovaProject TenantSource = "nova:project"

var tenantSource = regexp.MustCompile(`^(([\w.-]+:)?[\w.-]+(@[\w.-]+)?)?$`)

// Check fails unless s has one of those forms.
func (s TenantSource) Check() error {
	if !tenantSource.MatchString(string(s)) {
		return fmt.Errorf("--tenant-from takes an element of a domain's metadata, such as nova:project or nova:project@uuid, and %q is not one", s)
	}
	return nil
}

// plainTenant is a name that Ferry takes for a tenant.
var plainTenant = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,62}$`)

// Tenant reads the first such element. If its text cannot be a tenant's name, its attribute uuid stands in. The
// result is empty if that cannot either.
func (d *Definition) Tenant(from TenantSource) string {
	if d.xml.Metadata == nil || from == "" {
		return ""
	}
	wanted, attribute, byAttribute := strings.Cut(string(from), "@")
	tokens := xml.NewDecoder(strings.NewReader(d.xml.Metadata.XML))
	for token, err := tokens.RawToken(); err == nil; token, err = tokens.RawToken() {
		element, starts := token.(xml.StartElement)
		if !starts || wanted != element.Name.Local && wanted != element.Name.Space+":"+element.Name.Local {
			continue
		}
		if !byAttribute {
			next, _ := tokens.RawToken() // there is no text after an error
			if text, _ := next.(xml.CharData); plainTenant.MatchString(strings.TrimSpace(string(text))) {
				return strings.TrimSpace(string(text))
			}
			attribute = "uuid"
		}
		for _, a := range element.Attr {
			if a.Name.Local == attribute && plainTenant.MatchString(a.Value) {
				return a.Value
			}
		}
		break
	}
	return ""
}
