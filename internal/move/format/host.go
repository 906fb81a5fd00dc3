package format

import "crypto/fips140"

// Records has a source encrypt a channel with package records, once the greetings have ended.
const Records Feature = "records"

// ofThisHost lists the features that not every host takes.
func ofThisHost() (f Format) {
	if !fips140.Enforced() { // which allows counted nonces only to TLS itself
		f = append(f, Records)
	}
	return f
}
