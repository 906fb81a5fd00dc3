package daemon

// Release is the newest release in CHANGELOG.md.
const Release = "0.3.0"

// commit is the time and hash of the commit that was built. `make package` sets it.
var commit string

// Version is the release, followed by the commit if that is known. The time comes first,
// so that dpkg sorts a later commit's package after an earlier one's.
func Version() string {
	if commit == "" {
		return Release
	}
	return Release + "+" + commit
}
