package gcm

import (
	"bytes"
	"crypto/fips140"
	"crypto/rand"
	"log/slog"
)

var usesWide = cpuHasWide && !fips140.Enabled() && trustWide()

func trustWide() bool {
	var key [KeySize]byte
	rand.Read(key[:])
	if c, err := newCipher(key, true); err == nil && c.passesSelfTest() {
		return true
	}
	slog.Error("AES-GCM in AVX-512 gave a wrong result, so moves will use Go's slower cipher; this CPU may be faulty")
	return false
}

// passesSelfTest compares the cipher with crypto/cipher, for each way in which a message can end.
func (c *Cipher) passesSelfTest() bool {
	for _, rest := range []int{0, 1, blockSize, chunkSize - blockSize, chunkSize - 1} {
		var nonce Nonce
		message := make([]byte, 4*chunkSize+rest)
		rand.Read(nonce[:])
		rand.Read(message)
		sealed, standard := c.Seal(nil, &nonce, message), c.standard.Seal(nil, nonce[:], message, nil)
		if !bytes.Equal(sealed, standard) {
			return false
		}
		sealed[len(message)-1] ^= 1
		opened, _ := c.Open(&nonce, standard)
		if _, err := c.Open(&nonce, sealed); err == nil || !bytes.Equal(opened, message) {
			return false
		}
	}
	return true
}
