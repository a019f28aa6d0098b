package fleet

import (
	"fmt"
	"slices"
	"strings"
)

// A Nation sums up national storms. Its laptops are the regions' and the full copies. Those that were closed count only
// until saved and in the whole, and in the mean of reads.
type Nation struct {
	Laptops  int             `json:"laptops"`
	Saved    Spread[Seconds] `json:"saved_s"`
	Merged   Spread[Seconds] `json:"merged_s"`
	UpToDate Spread[Seconds] `json:"up_to_date_s"`
	InWhole  Spread[Seconds] `json:"in_whole_s"`
	// MeanReads counts listings too.
	MeanReads float64 `json:"mean_reads"`
	// The exchanges' CPU is from the window's opening to their last swap, for each of the laptops' backlogs.
	ExchangeMS      float64 `json:"exchange_cpu_ms_a_backlog"`
	ExchangePeakRSS int64   `json:"exchange_peak_rss"`
	RowsHeld        int     `json:"rows_held"`
}

func nationOf(results []Result, all []Sample) *Nation {
	laptops := slices.DeleteFunc(slices.Clone(all), func(s Sample) bool { return s.Outcome == "" })
	stayed := slices.DeleteFunc(slices.Clone(laptops), func(s Sample) bool { return s.Outcome == Closed })
	n := &Nation{
		Laptops:  len(laptops),
		Saved:    spreadOf(laptops, func(s Sample) Seconds { return s.Saved }),
		Merged:   spreadOf(stayed, func(s Sample) Seconds { return s.Merged }),
		UpToDate: spreadOf(stayed, func(s Sample) Seconds { return s.Done }),
		InWhole:  spreadOf(laptops, func(s Sample) Seconds { return s.InWhole }),
	}
	for _, s := range all {
		if s.Outcome != "" {
			n.MeanReads += float64(s.Link.Requests-s.Link.Writes) / float64(n.Laptops)
		} else if s.Group == officeGroup {
			n.ExchangeMS += 1000 * float64(s.CPU) / float64(max(1, n.Laptops))
			n.ExchangePeakRSS = max(n.ExchangePeakRSS, s.PeakRSS)
		}
	}
	for _, r := range results {
		n.RowsHeld += r.RowsHeld
	}
	return n
}

func (n *Nation) describe(out *strings.Builder) {
	fmt.Fprintf(out, "\nall %d laptops: %.1f reads for each, and %d rows held\n", n.Laptops, n.MeanReads, n.RowsHeld)
	row := rowsTo(out)
	row("", [3]string{"p50", "p99", "max"})
	row("saved", n.Saved.spell(Seconds.String))
	row("merged", n.Merged.spell(Seconds.String))
	row("up to date", n.UpToDate.spell(Seconds.String))
	row("in the whole", n.InWhole.spell(Seconds.String))
	fmt.Fprintf(out, "the exchange: %.1f ms of CPU for a backlog, and %s of memory\n", n.ExchangeMS, byteCount(n.ExchangePeakRSS))
}
