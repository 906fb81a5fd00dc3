package libvirt

import (
	"regexp"

	virt "github.com/digitalocean/go-libvirt"
)

// secrets matches, as the daemon writes them, a console's password and the cookies of a network disk.
var secrets = regexp.MustCompile(`(?s) passwd='[^']*'|<cookies>.*?</cookies>`)

// XMLWithoutSecrets returns a definition as a move would carry it, for a host that the domain may never reach.
// The daemon takes a request for that form as one for the secrets too.
func (c *Conn) XMLWithoutSecrets(domain virt.Domain, flags virt.DomainXMLFlags) (string, error) {
	text, err := c.DomainGetXMLDesc(domain, flags|virt.DomainXMLMigratable)
	return secrets.ReplaceAllString(text, ""), err
}
