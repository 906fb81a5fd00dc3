package traffic

import (
	"math"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// plan gives a prober of db-0, db-1 and the control, and a client on each of
// the two hosts of r1.
func plan(t *testing.T) []Config {
	file, err := scenario.Parse([]byte(`
name: clients
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 2GiB}
vms: [{group: db, count: 2, at: [r0], memory: 1GiB}]
traffic: [{to: db, from: [r1], rate: 6000, skew: 1}]`))
	if err != nil {
		t.Fatal(err)
	}
	setup := record.Setup{Scenario: file, Control: "control"}
	for _, name := range []string{"db-0", "db-1", "control"} {
		setup.VMs = append(setup.VMs, fleet.VM{Spec: fleet.Spec{Name: name, Policy: fleet.DefaultPolicy}})
	}
	configs := Plan(setup, []string{"probe"})
	if len(configs) != 3 || !configs[0].Prober {
		t.Fatalf("planned %+v", configs)
	}
	return configs
}

// second counts the requests to each target in the second from some time.
func second(s *schedule, from time.Duration) (sent [3]int) {
	for now := from + tick; now <= from+time.Second; now += tick {
		s.due(now, func(target, _ int, _ bool) { sent[target]++ })
	}
	return sent
}

func TestAMovingVMAndTheControlAreProbedClosely(t *testing.T) {
	s := newSchedule(plan(t)[0])
	story := []struct {
		name string
		news []notice
		want [3]int
	}{
		{"nothing moves", nil, [3]int{100, 100, 100}},
		{"db-1 does", []notice{{"db-1", true}}, [3]int{100, 1000, 1000}},
		{"the second after its end", []notice{{"db-1", false}}, [3]int{100, 1000, 1000}},
		{"the next", nil, [3]int{100, 117, 117}},
		{"another prober's VM moves", []notice{{"web-0", true}}, [3]int{100, 100, 1000}},
	}
	for i, test := range story {
		now := time.Duration(i) * time.Second
		for _, n := range test.news {
			s.note(now, n)
		}
		if got := second(s, now); got != test.want {
			t.Errorf("%s: sent %v, want %v", test.name, got, test.want)
		}
	}
}

func TestTrafficKeepsItsRateAndSkew(t *testing.T) {
	sent := second(newSchedule(plan(t)[1]), 0)
	if sent[0]+sent[1] != 3000 || math.Abs(float64(sent[0])-2000) > 100 {
		t.Errorf("sent %v, want about 2000 and 1000", sent)
	}
}

func TestAClientThatWasHeldUpDoesNotFlood(t *testing.T) {
	sent := 0
	newSchedule(plan(t)[1]).due(time.Minute, func(int, int, bool) { sent++ })
	if sent != 150 {
		t.Errorf("sent %d at once, want 50ms worth", sent)
	}
}
