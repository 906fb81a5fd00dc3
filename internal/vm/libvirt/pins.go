package libvirt

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt/mayuse"
	"github.com/tallowmere/ferry/internal/vm/libvirt/pinning"
	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

// This file gives the pinned vCPUs of an arriving domain free cores of this host. See journal/move-hook.md.

const systemDevices = "/sys/devices/system/"

// A CPUSet is an operator's list of CPUs, such as 4-31,^16.
type CPUSet string

var cpuSetSyntax = regexp.MustCompile(`^\d+(-\d+)?(,\^?\d+(-\d+)?)*$`)

// Check fails unless the set is empty, or lists CPUs of this host.
func (s CPUSet) Check() error {
	if online, _ := isOnline("cpu", string(s)); s != "" && !(online && cpuSetSyntax.MatchString(string(s)) && len(parseSet(string(s))) > 0) {
		return fmt.Errorf("--pinned-cpus is %q; give a list of CPUs that this host has, such as 4-15,20-31", s)
	}
	return nil
}

// Pins hands out one host's CPUs. It is safe for concurrent use. A nil Pins changes no definition.
type Pins struct {
	// Allowed are the CPUs that vCPUs may get. If it is empty, they get the kernel's isolated CPUs, or any if there are none.
	Allowed CPUSet

	mu       sync.Mutex
	arriving []claims // of the domains that have been given CPUs, and that libvirt may not list yet
}

// Reserve returns the offer with this host's CPUs in it. No other domain gets those before release is
// called, by when libvirt must list the domain if it is to stay.
func (p *Pins) Reserve(c *Conn, rules vet.Rules, offer Offer) (_ Offer, release func(), err error) {
	if p == nil || !offer.HasPins() {
		return offer, func() {}, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if offer, err = p.choose(c, rules, offer, nil); err != nil {
		return offer, nil, err
	}
	ours := claimsOf(offer.Running, offer.Persistent)
	p.arriving = append(p.arriving, ours)
	return offer, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		i := slices.IndexFunc(p.arriving, func(other claims) bool { return other.domain == ours.domain })
		p.arriving = slices.Delete(p.arriving, i, i+1)
	}, nil
}

// HasPins reports whether any vCPU has a core to itself.
func (o Offer) HasPins() bool { return len(claimsOf(o.Running, o.Persistent).dedicated) > 0 }

// try is Reserve for a dry run, in which the planned domains have their CPUs too.
func (p *Pins) try(c *Conn, rules vet.Rules, offer Offer, planned []claims) (Offer, error) {
	if p == nil || !offer.HasPins() {
		return offer, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.choose(c, rules, offer, planned)
}

// choose leaves a domain its CPUs if they are free here and have the same shape. It also leaves it
// CPUs of another shape, or those of a domain that is shut off, if it has no better ones.
func (p *Pins) choose(c *Conn, rules vet.Rules, offer Offer, planned []claims) (_ Offer, err error) {
	if offer.Origin.KeepPins || slices.Contains(rules.Allowed, mayuse.SharedCPUs) {
		return offer, nil
	}
	ours, host := claimsOf(offer.Running, offer.Persistent), onlineCPUs()
	running, defined, err := c.claimsOfDomains()
	if err != nil {
		return offer, err
	}
	for _, other := range slices.Concat(p.arriving, planned) {
		if !slices.ContainsFunc(running, func(known claims) bool { return known.domain == other.domain }) {
			running = append(running, other)
		}
	}
	had := shapeOf(ours.dedicated, slices.Concat(offer.Origin.CPUs, host)) // a source of the last release names none
	allowed := parseSet(cmp.Or(string(p.Allowed), readSystem("cpu/isolated"), readSystem("cpu/online")))
	var mayStay bool
	for _, others := range [][]claims{slices.Concat(running, defined), running} {
		var taken claims
		for _, other := range others {
			if other.domain != ours.domain {
				taken.pinned, taken.dedicated, taken.helpers = append(taken.pinned, other.pinned...), append(taken.dedicated, other.dedicated...), append(taken.helpers, other.helpers...)
			}
		}
		mayStay = len(common(ours.dedicated, taken.pinned)) == 0 && len(common(ours.dedicated, parseSet(cmp.Or(string(p.Allowed), readSystem("cpu/online"))))) == len(ours.dedicated)
		if mayStay && pinning.SameShape(had, host) {
			return offer, nil
		}
		free := slices.DeleteFunc(ours.nearHugePages(host, had), func(cpu pinning.CPU) bool {
			return !slices.Contains(allowed, cpu.ID) || slices.Contains(taken.pinned, cpu.ID) || slices.Contains(taken.helpers, cpu.ID)
		})
		if choice, found := offer.chooseAmong(free, host, had); found {
			usable := slices.DeleteFunc(parseSet(readSystem("cpu/online")), func(id int) bool { return slices.Contains(taken.dedicated, id) })
			offer.Running, offer.Persistent = repin(offer.Running, choice, usable), repin(offer.Persistent, choice, usable)
			return offer, nil
		}
	}
	if mayStay {
		return offer, nil
	}
	err = fmt.Errorf("it has no free cores in the shape of the %d CPUs that %s is pinned to", len(had), ours.domain)
	for _, other := range running {
		if collision := ours.collision(other, rules); collision != nil && other.domain != ours.domain {
			return offer, fleet.Incompatible(fmt.Errorf("%w, so %w", err, collision))
		}
	}
	return offer, fleet.Incompatible(fmt.Errorf("%w; see pinned-cpus in this agent's configuration", err))
}

// chooseAmong gives a vCPU one of the CPUs of its domain's other threads only if nothing else will do.
func (o Offer) chooseAmong(free, host, had []pinning.CPU) (pinning.Choice, bool) {
	own := claimsOf(o.Running, o.Persistent).pinned
	for _, definition := range []string{o.Running, o.Persistent} {
		_, _ = vet.Walk(definition, func(p vet.Part) { // vetting reports bad XML
			if p.Kind == "cputune/emulatorpin" || p.Kind == "cputune/iothreadpin" {
				own = append(own, parseSet(p.Get("cpuset"))...)
			}
		})
	}
	apart := slices.DeleteFunc(slices.Clone(free), func(cpu pinning.CPU) bool {
		return slices.Contains(own, cpu.ID) && !slices.ContainsFunc(had, func(old pinning.CPU) bool { return old.ID == cpu.ID })
	})
	for _, free := range [][]pinning.CPU{pinning.WholeCores(apart, host), apart, pinning.WholeCores(free, host), free} {
		if choice, found := pinning.Choose(had, free); found {
			return choice, true
		}
	}
	return pinning.Choice{}, false
}

// claimsOfDomains returns those of the live definitions, and those of the next boots.
func (c *Conn) claimsOfDomains() (running, defined []claims, _ error) {
	domains, _, err := c.ConnectListAllDomains(1, 0)
	for _, domain := range domains {
		live, liveErr := c.DomainGetXMLDesc(domain, 0)
		next, nextErr := c.DomainGetXMLDesc(domain, virt.DomainXMLInactive)
		if err := cmp.Or(liveErr, nextErr); err != nil && !virt.IsNotFound(err) {
			return nil, nil, err
		}
		if defined = append(defined, claimsOf(next)); domain.ID >= 0 {
			running = append(running, claimsOf(live))
		}
	}
	return running, defined, err
}

func readSystem(path string) string {
	text, _ := os.ReadFile(systemDevices + path) // a kernel without NUMA has no nodes
	return strings.TrimSpace(string(text))
}

func onlineCPUs() (all []pinning.CPU) {
	nodeOf := map[int]int{}
	for _, node := range parseSet(readSystem("node/online")) {
		for _, id := range parseSet(readSystem(fmt.Sprintf("node/node%d/cpulist", node))) {
			nodeOf[id] = node
		}
	}
	for _, id := range parseSet(readSystem("cpu/online")) {
		threads := append(parseSet(readSystem(fmt.Sprintf("cpu/cpu%d/topology/thread_siblings_list", id))), id)
		all = append(all, pinning.CPU{ID: id, Core: threads[0], Node: nodeOf[id]})
	}
	return all
}

// shapeOf looks each CPU up once. One that is not known counts as a core of its own.
func shapeOf(ids []int, known []pinning.CPU) (cpus []pinning.CPU) {
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		cpu := pinning.CPU{ID: id, Core: id}
		if i := slices.IndexFunc(known, func(c pinning.CPU) bool { return c.ID == id }); i >= 0 {
			cpu = known[i]
		}
		cpus = append(cpus, cpu)
	}
	return cpus
}

// nearHugePages leaves out the nodes that lack their share of the huge pages of a domain whose memory follows its CPUs.
func (c claims) nearHugePages(host, had []pinning.CPU) []pinning.CPU {
	nodes, short := map[int]bool{}, map[int]bool{}
	for _, cpu := range had {
		nodes[cpu.Node] = true
	}
	for page, size := range c.hugePages { // any order
		for _, node := range parseSet(readSystem("node/online")) {
			free, _ := strconv.Atoi(readSystem(filepath.Join("node", fmt.Sprint("node", node), fmt.Sprintf("hugepages/hugepages-%dkB/free_hugepages", page/fleet.KiB))))
			short[node] = short[node] || c.bindsMemory && fleet.Bytes(free*len(nodes))*page < size
		}
	}
	return slices.DeleteFunc(slices.Clone(host), func(cpu pinning.CPU) bool { return short[cpu.Node] })
}

// repin applies a choice to a definition. QEMU's other threads follow the vCPUs whose CPUs they
// shared, and otherwise keep those of their CPUs that are usable.
func repin(definition string, choice pinning.Choice, usable []int) string {
	var chosen []int
	for _, id := range fleet.InOrder(choice.CPUs) {
		chosen = append(chosen, id)
	}
	replace := func(p vet.Part, attribute string, by map[int]int, stays func(int) bool) {
		var ids []int
		for _, id := range parseSet(p.Get(attribute)) {
			if now, moves := by[id]; moves {
				ids = append(ids, now)
			} else if stays(id) {
				ids = append(ids, id)
			}
		}
		if len(ids) == 0 {
			ids = chosen
		}
		ids = slices.Compact(slices.Sorted(slices.Values(ids)))
		p.Set(attribute, strings.ReplaceAll(strings.Trim(fmt.Sprint(ids), "[]"), " ", ","))
	}
	always := func(int) bool { return true }
	edited, err := vet.Walk(definition, func(p vet.Part) {
		switch p.Kind {
		case "cputune/vcpupin":
			replace(p, "cpuset", choice.CPUs, always)
		case "vcpu", "cputune/emulatorpin", "cputune/iothreadpin":
			replace(p, "cpuset", choice.CPUs, func(id int) bool { return slices.Contains(usable, id) && !slices.Contains(chosen, id) })
		case "numatune/memory", "numatune/memnode":
			replace(p, "nodeset", choice.Nodes, always)
		}
	})
	if err != nil {
		return definition // which vetting refuses
	}
	return edited
}
