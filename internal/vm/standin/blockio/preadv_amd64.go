package blockio

// preadv returns how many bytes it has read into the disk's bounce buffer, or less than zero.
//
//go:noescape
func preadv(d *Disk, offset int64, request *vectors) int
