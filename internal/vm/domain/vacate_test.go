package domain

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestNoCommandReachesAMonitorThatIsCut(t *testing.T) {
	path, other := filepath.Join(t.TempDir(), "m"), filepath.Join(t.TempDir(), "o")
	monitor, console := must.Get(net.Listen("unix", path)), must.Get(net.Listen("unix", other))
	defer monitor.Close()
	defer console.Close()
	served := must.Get(net.Dial("unix", path))
	server := must.Get(monitor.Accept())
	queued := must.Get(net.Dial("unix", path))
	must.Get(io.WriteString(served, "cont"))
	must.Get(io.WriteString(queued, "cont"))

	self := must.Get(findProcess(os.Getpid()))
	must.Do(t, self.cutSockets(path))

	if heard, _ := io.ReadAll(server); len(heard) > 0 {
		t.Errorf("the monitor has read %q", heard)
	}
	for name, client := range map[string]net.Conn{"served": served, "queued": queued} {
		if _, err := io.WriteString(client, "cont"); err == nil {
			t.Errorf("the client that was %s can still send", name)
		}
	}
	if _, err := net.Dial("unix", path); err == nil {
		t.Error("a new client can connect")
	}
	if _, err := net.Dial("unix", other); err != nil {
		t.Errorf("another socket is cut too: %v", err)
	}
	if self.cutSockets(path+"x") == nil {
		t.Error("a monitor that is not there counts as cut")
	}
}
