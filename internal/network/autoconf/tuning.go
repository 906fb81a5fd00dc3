package autoconf

import "time"

// A VM's addresses never change, so these only say how long a guest keeps them while its
// host's agent is down. Each is a guess, at far more than any repair takes.
const (
	leaseTime      = 7 * 24 * time.Hour
	routerLifetime = 18 * time.Hour // the field holds little more (RFC 8319)

	// AdvertiseEvery is how often each guest is to be sent its RouterAdvertisement unasked.
	// It is the least that RFC 4861 suggests.
	AdvertiseEvery = 200 * time.Second
)
