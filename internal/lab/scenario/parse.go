package scenario

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// Bounds far beyond what any machine holds. They keep a slip of the finger from
// exhausting memory before the lab can say that the fleet does not fit.
const (
	maxRacks     = 250
	maxHosts     = 250 // in a rack
	maxEndpoints = 1_000_000
	maxRoutes    = 4_000_000
	maxVMs       = 1_000_000
	maxServices  = 32 // of one kind
)

const defaultDeadline = 20 * time.Minute

// Load reads a scenario file.
func Load(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the scenario: %w", err)
	}
	s, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if s.Name == "" {
		s.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	}
	return s, nil
}

// Parse reads the text of a scenario. An error names its line.
func Parse(data []byte) (*Scenario, error) {
	var doc yaml.Node
	if err := yaml.Unmarshal(data, &doc); err != nil {
		return nil, err
	}
	if len(doc.Content) == 0 {
		return nil, errors.New("the file is empty; a scenario needs at least a fleet")
	}
	root := doc.Content[0]
	s := &Scenario{Seeded: lookup(root, "seed") != nil}
	err := mapping(keys{
		"name":    text(&s.Name),
		"seed":    seed(&s.Seed),
		"fleet":   readFleet(&s.Fleet),
		"vms":     list(&s.Groups, readGroup),
		"traffic": list(&s.Traffic, readTraffic),
		"steps":   list(&s.Steps, readStep),
		"faults":  list(&s.Faults, readFault),
		"limits": mapping(keys{
			"silence_p99":     period(&s.Limits.SilenceP99),
			"wire_ratio":      number(&s.Limits.WireRatio, 0.001, 1e6),
			"convergence_max": period(&s.Limits.ConvergenceMax),
		}),
	}, "fleet")("a scenario", root)
	if err != nil {
		return nil, err
	}
	if err := s.complete(lookup(root, "fleet").Line); err != nil {
		return nil, err
	}
	return s, nil
}

func readFleet(f *Fleet) reader {
	*f = Fleet{HostLink: 10 * fleet.Gbit, Priorities: true, Reflectors: 2, Controllers: 2, StoreMembers: 3}
	return mapping(keys{
		"racks":          number(&f.Racks, 1, maxRacks),
		"hosts_per_rack": number(&f.HostsPerRack, 1, maxHosts),
		"host_memory":    size(&f.HostMemory),
		"host_link":      linkRate(&f.HostLink),
		"rack_uplink":    linkRate(&f.RackUplink),
		"priorities":     flag(&f.Priorities),
		"endpoints":      number(&f.Endpoints, 0, maxEndpoints),
		"routes":         number(&f.Routes, 0, maxRoutes),
		"modelled":       flag(&f.Modelled),
		"reflectors":     number(&f.Reflectors, 1, maxServices),
		"controllers":    number(&f.Controllers, 1, maxServices),
		"store_members":  number(&f.StoreMembers, 1, maxServices),
	}, "racks", "hosts_per_rack", "host_memory")
}

func readGroup(g *Group) reader {
	return func(_ string, n *yaml.Node) error {
		*g = Group{Count: 1, Tenant: "default", Hypervisor: fleet.Standin, Policy: fleet.DefaultPolicy, Line: n.Line}
		if many := lookup(n, "tenants"); many != nil && lookup(n, "tenant") != nil {
			return errorAt(many.Line, "a group takes tenant or tenants, and not both")
		}
		return mapping(keys{
			"group":      text(&g.Name),
			"count":      number(&g.Count, 1, maxVMs),
			"at":         list(&g.At, text),
			"memory":     size(&g.Memory),
			"tenant":     text(&g.Tenant),
			"tenants":    number(&g.Tenants, 1, maxVMs),
			"hypervisor": oneOf(&g.Hypervisor, fleet.Standin, fleet.QEMU),
			"disk":       flag(&g.Disk),
			"fill":       mapping(keys{"zero": share(&g.Fill.Zero), "text": share(&g.Fill.Text)}),
			"dirty":      readDirty(&g.Dirty),
			"policy": mapping(keys{
				"max_silence":  period(&g.Policy.MaxSilence),
				"max_slowdown": share(&g.Policy.MaxSlowdown),
				"spread":       readSpread(&g.Policy),
			}),
		}, "group", "at", "memory")("a group of VMs", n)
	}
}

func readSpread(p *fleet.Policy) reader {
	return func(key string, n *yaml.Node) error {
		if resolve(n).Value == "rack" {
			p.SpreadRacks = true
			return nil
		}
		if flag(&p.Spread)(key, n) != nil {
			return errorAt(n.Line, "%s must be true, false or rack", key)
		}
		return nil
	}
}

func readDirty(d *fleet.Dirty) reader {
	*d = fleet.Dirty{Pattern: fleet.Uniform, WorkingSet: 1, BytesPerPage: fleet.PageSize}
	return mapping(keys{
		"rate":           rate(&d.Rate),
		"pattern":        oneOf(&d.Pattern, fleet.Uniform, fleet.Zipf, fleet.Sequential),
		"working_set":    number(&d.WorkingSet, 1e-9, 1),
		"bytes_per_page": number(&d.BytesPerPage, 1, fleet.PageSize),
		"drift":          duration(&d.Drift),
		"burst": mapping(keys{
			"rate":  rate(&d.Burst.Rate),
			"every": period(&d.Burst.Every),
			"for":   period(&d.Burst.For),
		}, "rate", "every", "for"),
	})
}

func readTraffic(t *Traffic) reader {
	return func(_ string, n *yaml.Node) error {
		*t = Traffic{Size: 128, Line: n.Line}
		return mapping(keys{
			"to":   text(&t.To),
			"from": list(&t.From, text),
			"rate": number(&t.Rate, 0, 1e7),
			"skew": number(&t.Skew, 0, 100),
			"size": number(&t.Size, 1, 65000),
		}, "to", "rate")("traffic", n)
	}
}

// outcomes is how each kind of step can be expected to end, the default first.
var outcomes = map[Verb][]Outcome{
	Prepare:  {Prepared, Refused, Any},
	Drain:    {Drained, Refused, Partial, Any},
	Move:     {Committed, Refused, Aborted, Any},
	Bounce:   {Committed, Refused, Aborted, Any},
	Wait:     {Done},
	Recover:  {Done, Refused, Any},
	PowerOff: {Done, Refused, Any},
	Undrain:  {Done, Any},
}

func (s Step) possibleOutcomes() []Outcome {
	if s.Return {
		return outcomes[Move]
	}
	return outcomes[s.Verb]
}

func readStep(s *Step) reader {
	return func(_ string, n *yaml.Node) error {
		verbs := []Verb{Prepare, Drain, Move, Bounce, Wait, Recover, PowerOff, Undrain}
		i := slices.IndexFunc(verbs, func(v Verb) bool { return lookup(n, string(v)) != nil })
		if i < 0 {
			return errorAt(n.Line, "a step needs one of the keys %v", verbs)
		}
		verb := verbs[i]
		*s = Step{Verb: verb, Timed: lookup(n, "at") != nil, Deadline: defaultDeadline, Line: n.Line}
		if given := lookup(n, "return"); given != nil && verb == Undrain {
			if err := flag(&s.Return)("return", given); err != nil {
				return err
			}
		}
		endings := s.possibleOutcomes()
		s.Expect = endings[:1:1]
		known := keys{
			string(verb): text(&s.Subject),
			"at":         duration(&s.At),
			"deadline":   period(&s.Deadline),
			"expect":     list(&s.Expect, func(o *Outcome) reader { return oneOf(o, endings...) }),
		}
		if verb == Drain || verb == Move || s.Return {
			known["in"] = duration(&s.In)
		}
		if verb == Drain || verb == Prepare {
			known[string(verb)] = readPlaces(s)
		}
		var required []string
		switch verb {
		case Prepare:
			known["bandwidth"] = linkRate(&s.Bandwidth)
		case Drain:
			known["partial"] = flag(&s.Partial)
		case Move:
			known["to"] = text(&s.To)
		case Bounce:
			known["via"], known["moves"] = list(&s.Via, text), number(&s.Moves, 1, 1e7)
			required = []string{"via", "moves"}
		case Undrain:
			known["return"] = flag(&s.Return)
		case Wait:
			known["wait"] = duration(&s.Wait)
		}
		return mapping(known, required...)("a "+string(verb)+" step", n)
	}
}

func readPlaces(s *Step) reader {
	return func(key string, n *yaml.Node) error {
		var places []string
		if err := list(&places, text)(key, n); err != nil {
			return err
		}
		if len(places) == 0 {
			return errorAt(n.Line, "%s names no rack or host", key)
		}
		s.Subject = places[0]
		for _, place := range places[1:] {
			if slices.Contains(s.Places(), place) {
				return errorAt(n.Line, "%s names %s twice", key, place)
			}
			s.Also = append(s.Also, place)
		}
		return nil
	}
}

func readFault(f *Fault) reader {
	return func(_ string, n *yaml.Node) error {
		*f = Fault{Line: n.Line}
		known := keys{
			"when":   readWhen(&f.When),
			"do":     oneOf(&f.Do, Kill, Crash, Wipe, Rewind, Freeze, FreezeAll, Cut, Slow, Lag),
			"target": text(&f.Target),
			"for":    period(&f.For),
		}
		required := []string{"when", "do", "target"}
		if do := lookup(n, "do"); do != nil {
			if err := known["do"]("do", do); err != nil {
				return err
			}
		}
		switch f.Do {
		case Cut:
			known["from"], known["one_way"] = text(&f.From), flag(&f.OneWay)
		case Slow:
			known["rate"] = linkRate(&f.Rate)
			required = append(required, "rate")
		case Lag:
			known["by"], known["jitter"] = duration(&f.By), duration(&f.Jitter)
			required = append(required, "by")
		}
		return mapping(known, required...)("this fault", n)
	}
}

// Phases are those on which a fault can land, in order.
var Phases = []trace.Phase{trace.Copying, trace.Paused, trace.Transferred, trace.Committed, trace.Resumed, trace.Advertised}

func readWhen(w *When) reader {
	return func(key string, n *yaml.Node) error {
		switch {
		case lookup(n, "at") != nil:
			return mapping(keys{"at": duration(&w.At)})("a when with at", n)
		case lookup(n, "every") != nil:
			return mapping(keys{"every": period(&w.Every)})("a when with every", n)
		}
		*w = When{VM: AnyVM, Nth: 1}
		return mapping(keys{
			"vm":    text(&w.VM),
			"phase": oneOf(&w.Phase, Phases...),
			"nth":   number(&w.Nth, 1, 1e7),
		}, "phase")("a when without at or every", n)
	}
}
