package timing

import (
	"fmt"
	"strings"
	"text/tabwriter"
)

// Table is the account for people to read.
func (d Drain) Table() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s took %.1fs: %d moves from %d hosts, and %d attempts that failed\n", d.Step, d.Seconds, d.Moves, d.Hosts, d.Aborts)
	fmt.Fprintf(&b, "the busiest link, %s, needed %.1fs for its bytes\n", d.BusiestLink.Name, d.BusiestLink.Seconds)
	if d.BusiestMachine.Seconds > 0 {
		fmt.Fprintf(&b, "the busiest machine, %s, needed %.1fs of all its cores\n", d.BusiestMachine.Name, d.BusiestMachine.Seconds)
	}
	columns := tabwriter.NewWriter(&b, 0, 0, 3, ' ', 0)
	row := func(format string, args ...any) { fmt.Fprintf(columns, format+"\n", args...) }

	row("\nHOSTS\tHALF\t90%%\tLAST")
	for _, p := range d.Phases {
		row("%s\t%.1fs\t%.1fs\t%.1fs", p.Name, p.Half, p.Ninety, p.Last)
	}
	row("\nA MOVE\tP50\tP99")
	for _, p := range d.Parts {
		row("%s\t%.3fs\t%.3fs", p.Name, p.P50, p.P99)
	}
	row("\nUNFINISHED HOSTS, UNTIL 90%% WERE DONE\tTIME")
	for _, s := range d.States {
		row("%s\t%s", s.Name, percent(s.Share))
	}
	row("\nLINKS, UNTIL THEN\tFULL")
	for _, s := range d.Links {
		row("%s\t%s", s.Name, percent(s.Share))
	}
	row("\nMACHINES, UNTIL THEN\tPROGRAMS\tKERNEL\tPACKETS\tSTOLEN\tDISK\tIDLE\tBUSIEST")
	for _, m := range d.Machines {
		row("%s (%d)\t%s\t%s\t%s\t%s\t%s\t%s\t%s", m.Role, m.Count, percent(m.Programs), percent(m.Kernel), percent(m.Packets), percent(m.Stolen), percent(m.Disk), percent(m.Idle), percent(m.Busiest))
	}
	row("\nTHE LAST HOSTS\tDONE\tSENT\tFAILED\tWAITED\tCORES BUSY\tLAST VM")
	typical := d.Typical
	typical.Name = "(the median, " + typical.Name + ")"
	for _, h := range append([]Host{typical}, d.Last...) {
		row("%s\t%.1fs\t%s\t%d\t%s\t%s\t%s", h.Name, h.Empty, h.Sent, h.Aborts, percent(h.Waiting), percent(h.Busy), h.LastVM)
	}
	columns.Flush()
	return b.String()
}

func percent(share float64) string { return fmt.Sprintf("%.0f%%", max(100*share, 0)) }
