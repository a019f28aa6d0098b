package fleet

import (
	"fmt"
	"strconv"
	"strings"

	"tabletrail/internal/host/link"
)

// String lays the summary out for a terminal.
func (s Summary) String() string {
	var out strings.Builder
	for _, r := range s.Results {
		r.describe(&out)
	}
	for i, g := range s.Groups {
		if len(g.Outcomes) > 0 {
			g.describeLaptops(&out)
		} else {
			g.describeStep(&out, i == 0 || len(s.Groups[i-1].Outcomes) > 0)
		}
	}
	if s.Nation != nil {
		s.Nation.describe(&out)
	}
	if s.Correct {
		return out.String() + "\ncorrect\n"
	}
	return out.String() + "\nWRONG\n"
}

func (r Result) describe(out *strings.Builder) {
	line := func(format string, args ...any) { fmt.Fprintf(out, "  "+format+"\n", args...) }
	fmt.Fprintf(out, "%s of %s, seed %d, build %s\n", r.Scenario.Run, r.Scenario.Survey, r.Scenario.Seed, r.Build)
	if g := groupsOf(r.Samples); len(g) > 0 && g[0].Samples > 1 {
		line("%s: saved p99 %s, merged p99 %s, up to date p99 %s", g[0].Name, g[0].Saved.P99, g[0].Merged.P99, g[0].Done.P99)
	}
	var total link.Stats
	kills := 0
	for _, s := range r.Samples {
		total.Requests += s.Link.Requests
		total.Writes += s.Link.Writes
		total.Listings += s.Link.Listings
		total.Throttled += s.Link.Throttled
		total.SwapsTried += s.Link.SwapsTried
		total.SwapsWon += s.Link.SwapsWon
		total.Faults += s.Link.Faults
		total.Accidents += s.Link.Accidents
		kills += s.Kills
	}
	line("host: %d of %d swaps won, %d faults injected, %d not injected, %d kills, %d cleanups, %s stored",
		total.SwapsWon, total.SwapsTried, total.Faults, total.Accidents, kills, r.Cleanups, inBytes(float64(r.BucketBytes)))
	line("requests: %d, of which %d writes, %d listings and %d throttled", total.Requests, total.Writes, total.Listings, total.Throttled)
	for _, m := range r.Machines {
		line("machine: %d cores, %.0f%% busy (peak %.0f%%), peak load %.1f, %s of disk taken",
			m.Cores, 100*m.MeanBusy, 100*m.PeakBusy, m.PeakLoad, inBytes(float64(m.DiskUsed)))
		if m.CutShort != "" {
			line("CUT SHORT: %s", m.CutShort)
		}
	}
	line("checked: %d rows, %d up-to-date laptops; %d landed without hearing of it", r.RowsChecked, r.ViewsChecked, r.LandedSilently)
	if r.Scenario.Photos.Every > 0 {
		line("checked: %d photos, by their hashes", r.PhotosChecked)
	}
	const shown = 10
	for _, wrong := range r.Wrong[:min(len(r.Wrong), shown)] {
		line("WRONG: %s", wrong)
	}
	if len(r.Wrong) > shown {
		line("WRONG: and %d more", len(r.Wrong)-shown)
	}
}

func (g Group) describeLaptops(out *strings.Builder) {
	review := g.Outcomes[InReview]
	fmt.Fprintf(out, "\n%s: %d of %d saved, %d in review (%.1f%%)\n", g.Name, g.Samples-g.Unsaved, g.Samples,
		review, 100*float64(review)/float64(g.Samples))
	row := rowsTo(out)
	row("", [3]string{"p50", "p99", "max"})
	row("saved", g.Saved.spell(Seconds.String))
	if g.Photos.Max > 0 {
		row("photos saved", g.Photos.spell(Seconds.String))
	}
	if g.Outcomes[Closed] == 0 {
		row("merged", g.Merged.spell(Seconds.String))
		row("up to date", g.Done.spell(Seconds.String))
	}
	row("sent", g.BytesUp.spell(byteCount))
	row("received", g.BytesDown.spell(byteCount))
	row("requests", g.Requests.spell(func(n int64) string { return strconv.FormatInt(n, 10) }))
	row("CPU", g.CPU.spell(Seconds.String))
	row("peak memory", g.PeakRSS.spell(byteCount))
	row("written", g.Written.spell(byteCount))
}

func rowsTo(out *strings.Builder) func(name string, cells [3]string) {
	return func(name string, cells [3]string) {
		fmt.Fprintf(out, "  %-12s%10s%10s%10s\n", name, cells[0], cells[1], cells[2])
	}
}

// describeStep prints medians, and the longest time.
func (g Group) describeStep(out *strings.Builder, first bool) {
	const format = "%-20s%10v%10v%10v%10v%10v%10v%10v%10v\n"
	if first {
		fmt.Fprintf(out, "\n"+format, "", "p50", "max", "CPU", "memory", "sent", "received", "requests", "on disk")
	}
	fmt.Fprintf(out, format, g.Name, g.Done.P50, g.Done.Max, g.CPU.P50, byteCount(g.PeakRSS.P50),
		byteCount(g.BytesUp.P50), byteCount(g.BytesDown.P50), g.Requests.P50, byteCount(g.DiskBytes.P50))
}

func (s Spread[T]) spell(f func(T) string) [3]string { return [3]string{f(s.P50), f(s.P99), f(s.Max)} }

func (s Seconds) String() string {
	if s == never {
		return "never"
	}
	return fmt.Sprintf("%.2f s", float64(s))
}

func byteCount(n int64) string { return inBytes(float64(n)) }

func inBytes(n float64) string {
	if n < 1000 {
		return fmt.Sprintf("%.0f B", n)
	}
	units := []string{"KB", "MB", "GB", "TB"}
	for n /= 1000; n >= 999.5 && len(units) > 1; units = units[1:] {
		n /= 1000
	}
	return fmt.Sprintf("%.3g %s", n, units[0])
}
