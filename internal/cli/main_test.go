package cli

import (
	"flag"
	"fmt"
	"runtime"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// TestMain gives each test two cores. Most have a store and a controller, which loses its term if it is starved.
func TestMain(m *testing.M) {
	must.Work(flag.Set("test.parallel", fmt.Sprint(max(2, runtime.GOMAXPROCS(0)/2))))
	m.Run()
}
