package lab

import (
	"os"
	"testing"
)

func TestADirectoryThatIsNoLabsIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	if err := os.Mkdir(LogDir(dir), 0o755); err != nil {
		t.Fatal(err)
	}
	if _, err := claimDir(dir); err == nil {
		t.Error("a lab would overwrite it")
	}
	if _, err := Down(dir); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(LogDir(dir)); err != nil {
		t.Error("down has removed it")
	}
}
