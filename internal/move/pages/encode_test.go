package pages

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAMoveThatIsPlannedAgainFreesItsFirstCache(t *testing.T) {
	var e encoder
	e.startCache(4 * page)
	first := e.cache
	e.startCache(8 * page)
	defer e.dropCache()
	if unix.Munmap(first) == nil { // which knows what it has mapped
		t.Error("the first cache was still mapped")
	}
}
