package pki

// PushKey is the key under which a host's kernel takes routes without its agent. Every controller can
// work it out, and no other host can.
func (a *Authority) PushKey(host string) [16]byte {
	return [16]byte(keyedHash(a.Marshal(), []byte("push "+host)))
}
