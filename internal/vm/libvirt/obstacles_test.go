package libvirt

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestObstaclesAreNamedOnceAndFitAnAnswer(t *testing.T) {
	a, b := errors.New("a"), errors.New("b")
	if got := Obstacles(nil, Obstacles(a, b), errors.New("a")); got.Error() != "(1) a; (2) b" || !errors.Is(got, b) {
		t.Errorf("two obstacles are %q", got)
	}
	var many []error
	for i := range 1000 {
		many = append(many, fmt.Errorf("it has no bridge br%d", i))
	}
	if text := Obstacles(many...).Error(); len(text) > 4096 || !strings.HasSuffix(text, " more") {
		t.Errorf("a thousand obstacles take %d bytes, and end with %q", len(text), text[len(text)-30:])
	}
}

func TestABlockJobHidesNoLastingObstacle(t *testing.T) {
	job := blockJobError{errors.New("libvirt will not move db")}
	if !IsOnlyBlockJob(Obstacles(nil, job)) || IsOnlyBlockJob(Obstacles(job, errors.New("db has snapshots"))) {
		t.Error("only a domain with no other obstacle may wait for its block job")
	}
}
