package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/strict"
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
	s := new(Scenario)
	if err := strict.Read(data, "a scenario", s.read); err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Scenario) read(what string, root *yaml.Node) error {
	s.Seeded = strict.Lookup(root, "seed") != nil
	err := strict.Mapping(strict.Keys{
		"name":    strict.Text(&s.Name),
		"seed":    seed(&s.Seed),
		"fleet":   readFleet(&s.Fleet),
		"vms":     strict.List(&s.Groups, readGroup),
		"traffic": strict.List(&s.Traffic, readTraffic),
		"steps":   strict.List(&s.Steps, readStep),
		"faults":  strict.List(&s.Faults, readFault),
		"limits": strict.Mapping(strict.Keys{
			"silence_p99":     period(&s.Limits.SilenceP99),
			"wire_ratio":      strict.Number(&s.Limits.WireRatio, 0.001, 1e6),
			"convergence_max": period(&s.Limits.ConvergenceMax),
		}),
	}, "fleet")(what, root)
	if err != nil {
		return err
	}
	return s.complete(strict.Lookup(root, "fleet").Line)
}

func readFleet(f *Fleet) strict.Reader {
	*f = Fleet{HostLink: 10 * fleet.Gbit, Priorities: true, Reflectors: 2, Controllers: 2, StoreMembers: 3}
	return strict.Mapping(strict.Keys{
		"racks":          strict.Number(&f.Racks, 1, maxRacks),
		"hosts_per_rack": strict.Number(&f.HostsPerRack, 1, maxHosts),
		"host_memory":    size(&f.HostMemory),
		"host_link":      linkRate(&f.HostLink),
		"move_link":      linkRate(&f.MoveLink),
		"rack_uplink":    linkRate(&f.RackUplink),
		"storage_link":   linkRate(&f.StorageLink),
		"storage_auto":   strict.Bool(&f.StorageAuto),
		"racks_per_pod":  strict.Number(&f.RacksPerPod, 1, maxRacks),
		"pod_uplink":     linkRate(&f.PodUplink),
		"priorities":     strict.Bool(&f.Priorities),
		"endpoints":      strict.Number(&f.Endpoints, 0, maxEndpoints),
		"routes":         strict.Number(&f.Routes, 0, maxRoutes),
		"modelled":       strict.Bool(&f.Modelled),
		"drives":         strict.Bool(&f.Drives),
		"reflectors":     strict.Number(&f.Reflectors, 1, maxServices),
		"controllers":    strict.Number(&f.Controllers, 1, maxServices),
		"store_members":  strict.Number(&f.StoreMembers, 1, maxServices),
	}, "racks", "hosts_per_rack", "host_memory")
}

func readGroup(g *Group) strict.Reader {
	return func(_ string, n *yaml.Node) error {
		*g = Group{Count: 1, Tenant: "default", Hypervisor: fleet.Standin, Policy: fleet.DefaultPolicy, Line: n.Line}
		if many := strict.Lookup(n, "tenants"); many != nil && strict.Lookup(n, "tenant") != nil {
			return strict.ErrorAt(many.Line, "a group takes tenant or tenants, and not both")
		}
		return strict.Mapping(strict.Keys{
			"group":      strict.Text(&g.Name),
			"count":      strict.Number(&g.Count, 1, maxVMs),
			"at":         strict.List(&g.At, strict.Text),
			"memory":     size(&g.Memory),
			"tenant":     strict.Text(&g.Tenant),
			"tenants":    strict.Number(&g.Tenants, 1, maxVMs),
			"hypervisor": strict.OneOf(&g.Hypervisor, fleet.Standin, fleet.QEMU, fleet.Libvirt),
			"bridged":    strict.Bool(&g.Bridged),
			"disk":       readDisk(g),
			"disk_size":  size(&g.DiskSize),
			"fill":       strict.Mapping(strict.Keys{"zero": share(&g.Fill.Zero), "text": share(&g.Fill.Text), "disk": share(&g.Fill.Disk)}),
			"dirty":      readDirty(&g.Dirty),
			"policy": strict.Mapping(strict.Keys{
				"max_silence":   period(&g.Policy.MaxSilence),
				"max_slowdown":  share(&g.Policy.MaxSlowdown),
				"check_silence": period(&g.Policy.CheckSilence),
				"spread":        readSpread(&g.Policy),
			}),
		}, "group", "at", "memory")("a group of VMs", n)
	}
}

func readDisk(g *Group) strict.Reader {
	return func(key string, n *yaml.Node) error {
		if n.Value == "local" {
			g.Disk, g.LocalDisk = true, true
			return nil
		}
		if strict.Bool(&g.Disk)(key, n) != nil {
			return strict.ErrorAt(n.Line, "%s must be true, false or local", key)
		}
		return nil
	}
}

func readSpread(p *fleet.Policy) strict.Reader {
	return func(key string, n *yaml.Node) error {
		if n.Value == "rack" {
			p.SpreadRacks = true
			return nil
		}
		if strict.Bool(&p.Spread)(key, n) != nil {
			return strict.ErrorAt(n.Line, "%s must be true, false or rack", key)
		}
		return nil
	}
}

func readDirty(d *fleet.Dirty) strict.Reader {
	*d = fleet.Dirty{Pattern: fleet.Uniform, WorkingSet: 1, BytesPerPage: fleet.PageSize}
	return strict.Mapping(strict.Keys{
		"rate":           rate(&d.Rate),
		"pattern":        strict.OneOf(&d.Pattern, fleet.Uniform, fleet.Zipf, fleet.Sequential),
		"working_set":    strict.Number(&d.WorkingSet, 1e-9, 1),
		"bytes_per_page": strict.Number(&d.BytesPerPage, 1, fleet.PageSize),
		"drift":          duration(&d.Drift),
		"burst": strict.Mapping(strict.Keys{
			"rate":  rate(&d.Burst.Rate),
			"every": period(&d.Burst.Every),
			"for":   period(&d.Burst.For),
		}, "rate", "every", "for"),
	})
}

func readTraffic(t *Traffic) strict.Reader {
	return func(_ string, n *yaml.Node) error {
		*t = Traffic{Size: 128, Line: n.Line}
		return strict.Mapping(strict.Keys{
			"to":   strict.Text(&t.To),
			"from": strict.List(&t.From, strict.Text),
			"rate": strict.Number(&t.Rate, 0, 1e7),
			"skew": strict.Number(&t.Skew, 0, 100),
			"size": strict.Number(&t.Size, 1, 65000),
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
	Rollout:  {Done, Refused, Partial, Any},
}

func (s Step) possibleOutcomes() []Outcome {
	if s.Return {
		return outcomes[Move]
	}
	return outcomes[s.Verb]
}

func readStep(s *Step) strict.Reader {
	return func(_ string, n *yaml.Node) error {
		verbs := []Verb{Prepare, Drain, Move, Bounce, Wait, Recover, PowerOff, Undrain, Rollout}
		i := slices.IndexFunc(verbs, func(v Verb) bool { return strict.Lookup(n, string(v)) != nil })
		if i < 0 {
			return strict.ErrorAt(n.Line, "a step needs one of the keys %v", verbs)
		}
		verb := verbs[i]
		*s = Step{Verb: verb, Timed: strict.Lookup(n, "at") != nil, Deadline: defaultDeadline, Line: n.Line}
		if given := strict.Lookup(n, "return"); given != nil && verb == Undrain {
			if err := strict.Bool(&s.Return)("return", given); err != nil {
				return err
			}
		}
		endings := s.possibleOutcomes()
		s.Expect = endings[:1:1]
		known := strict.Keys{
			string(verb): strict.Text(&s.Subject),
			"at":         duration(&s.At),
			"deadline":   period(&s.Deadline),
			"expect":     strict.List(&s.Expect, func(o *Outcome) strict.Reader { return strict.OneOf(o, endings...) }),
		}
		if verb == Drain || verb == Move || s.Return {
			known["in"] = duration(&s.In)
		}
		if verb == Drain || verb == Prepare || verb == Rollout {
			known[string(verb)] = readPlaces(s)
		}
		var required []string
		switch verb {
		case Prepare:
			known["bandwidth"] = linkRate(&s.Bandwidth)
		case Drain:
			known["partial"] = strict.Bool(&s.Partial)
		case Move:
			known["to"] = strict.Text(&s.To)
		case Bounce:
			known["via"], known["moves"] = strict.List(&s.Via, strict.Text), strict.Number(&s.Moves, 1, 1e7)
			required = []string{"via", "moves"}
		case Undrain:
			known["return"] = strict.Bool(&s.Return)
		case Rollout:
			if known["stripe"] = strict.Number(&s.Stripe, 1, 64); strict.Lookup(n, "stripe") == nil {
				s.AtOnce = 1
			}
			known["at_once"], known["reboot"] = strict.Number(&s.AtOnce, 1, 1e4), duration(&s.Reboot)
		case Wait:
			known["wait"] = duration(&s.Wait)
		}
		return strict.Mapping(known, required...)("a "+string(verb)+" step", n)
	}
}

func readPlaces(s *Step) strict.Reader {
	return func(key string, n *yaml.Node) error {
		var places []string
		if err := strict.List(&places, strict.Text)(key, n); err != nil {
			return err
		}
		if len(places) == 0 {
			return strict.ErrorAt(n.Line, "%s names no rack or host", key)
		}
		s.Subject = places[0]
		for _, place := range places[1:] {
			if slices.Contains(s.Places(), place) {
				return strict.ErrorAt(n.Line, "%s names %s twice", key, place)
			}
			s.Also = append(s.Also, place)
		}
		return nil
	}
}

func readFault(f *Fault) strict.Reader {
	return func(_ string, n *yaml.Node) error {
		*f = Fault{Line: n.Line}
		known := strict.Keys{
			"when":   readWhen(&f.When),
			"do":     strict.OneOf(&f.Do, Kill, Crash, Wipe, Rewind, Freeze, FreezeAll, Cut, Slow, Lag),
			"target": strict.Text(&f.Target),
			"for":    period(&f.For),
		}
		required := []string{"when", "do", "target"}
		if do := strict.Lookup(n, "do"); do != nil {
			if err := known["do"]("do", do); err != nil {
				return err
			}
		}
		switch f.Do {
		case Cut:
			known["from"], known["one_way"] = strict.Text(&f.From), strict.Bool(&f.OneWay)
			known["link"] = strict.OneOf(&f.Link, MainLink, MoveLink)
		case Slow:
			known["rate"], known["link"] = linkRate(&f.Rate), strict.OneOf(&f.Link, MainLink, MoveLink)
			required = append(required, "rate")
		case Lag:
			known["by"], known["jitter"] = duration(&f.By), duration(&f.Jitter)
			required = append(required, "by")
		}
		return strict.Mapping(known, required...)("this fault", n)
	}
}

// Phases are those on which a fault can land, in order.
var Phases = []trace.Phase{trace.Copying, trace.Paused, trace.Transferred, trace.Committed, trace.Resumed, trace.Advertised}

func readWhen(w *When) strict.Reader {
	return func(key string, n *yaml.Node) error {
		switch {
		case strict.Lookup(n, "at") != nil:
			return strict.Mapping(strict.Keys{"at": duration(&w.At)})("a when with at", n)
		case strict.Lookup(n, "every") != nil:
			return strict.Mapping(strict.Keys{"every": period(&w.Every)})("a when with every", n)
		}
		*w = When{VM: AnyVM, Nth: 1}
		return strict.Mapping(strict.Keys{
			"vm":    strict.Text(&w.VM),
			"phase": strict.OneOf(&w.Phase, Phases...),
			"nth":   strict.Number(&w.Nth, 1, 1e7),
		}, "phase")("a when without at or every", n)
	}
}
