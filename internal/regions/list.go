package regions

import (
	"context"
	"errors"
	"slices"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/members"
	"tabletrail/internal/regions/border"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// An Overview is the state of a survey's regions.
type Overview struct {
	Declaration
	Regions []Status
	// Unplaced counts the rows of regional tables that are in no region.
	Unplaced int64
}

// A Status is the state of one region.
type Status struct {
	Name, Address string
	// Made is false until an exchange has made its host.
	Made bool
	// Rows counts those of the regional tables, and HeldRows those of its work that wait for a curator in the whole.
	Rows     int64
	HeldRows int
	// Members are the addresses of those who have been let into it, and are not revoked. National members are not among them.
	Members []string
	// Behind counts the syncs that the region has merged and the whole lacks, and Since is when the first of those landed.
	Behind int
	Since  time.Time
	// Failure says why those two are not known.
	Failure error
}

// Overview reads the regions' hosts, and tells of each. It changes none.
func (x *Exchange) Overview(ctx context.Context) (o Overview, err error) {
	w, regions, failures, err := x.look(ctx)
	if err != nil {
		return o, err
	}
	if o.Declaration, err = describe(w.border, w.data); err != nil {
		return o, err
	}
	rows, err := border.Count(ctx, w.border, w.data)
	if err != nil {
		return o, err
	}
	held, errHeld := heldRows(x.Whole.Repo.Graph, w)
	staff, err := staffOf(members.RosterOf(w.data))
	err = errors.Join(errHeld, err)
	o.Unplaced = rows[border.Nowhere]
	for _, name := range w.names {
		s := Status{Name: name, Address: Address(w.home.URL, name), Made: slices.Contains(w.made, name), Rows: rows[name], HeldRows: held[name], Failure: failures[name]}
		s.Members = staff[name]
		if r := x.region(name); slices.Contains(regions, r) {
			s.Behind, s.Since, s.Failure = r.lag()
		}
		o.Regions = append(o.Regions, s)
	}
	return o, err
}

// heldRows counts, by region, the rows that wait on the whole's review branches.
func heldRows(g *history.Graph, w *whole) (map[string]int, error) {
	heads, err := remote.ReviewHeads(g, w.refs, repo.MainBranch)
	if err != nil {
		return nil, err
	}
	waiting, err := g.Ancestry(w.head).Missing(heads...)
	held := map[string]int{}
	for i := 0; i < len(waiting) && err == nil; i++ {
		var region string
		region, _, err = origin(g, waiting[i])
		if h := waiting[i].Holding(); h == nil {
			held[region] += int(waiting[i].Rows().Total())
		} else if h.Waits {
			held[region] += h.Rows
		}
	}
	return held, err
}

// lag counts the region's syncs that have not been taken up, and returns when the first of them landed.
func (r *region) lag() (syncs int, since time.Time, err error) {
	w, err := r.laptop.Repo.View()
	if err != nil {
		return 0, since, err
	}
	ends, err := syncsIn(w, r.receipt, r.head)
	ends = slices.DeleteFunc(ends, func(c *history.Commit) bool { return !r.pairs.lifted[c.Hash].IsZero() })
	for landing, failure := range w.Timeline(w.Metadata.Remotes[repo.Origin].Landings, repo.MainBranch) {
		if failure != nil || !remote.Among(ends, landing.Commit) {
			break
		}
		since = time.Unix(landing.Time, 0)
	}
	return len(slices.DeleteFunc(ends, (*history.Commit).IsLanders)), since, err
}

// Progress says how far the whole survey has got with a region's work, as of the last fetch.
type Progress struct {
	// Region is empty on a full copy.
	Region string
	// Ahead counts the commits on the region's main that the whole has not confirmed, and OwnAhead this person's among them.
	Ahead, OwnAhead int
}

// ProgressOf returns that of a laptop.
func ProgressOf(w *repo.Work, self repo.Self) (p Progress, err error) {
	if p.Region, err = border.Own(w.Data); p.Region == "" || err != nil {
		return p, err
	}
	head, err := w.RemoteHead(repo.Survey, repo.MainBranch)
	if head == nil {
		return p, err
	}
	confirmed := w.Repo.Graph.Ancestry()
	for receipt, err := range w.Repo.Graph.LogOf(history.Tagged(history.TagLowered), head) {
		if err != nil {
			return p, err
		}
		confirmed.Add(receipt)
		break
	}
	ahead, err := confirmed.Missing(head)
	for _, c := range ahead {
		if !c.IsLanders() && c.Holding() == nil && c.LoweredFrom().IsZero() && !members.IsJoining(c) {
			p.Ahead++
			if self.Is(c.Author) {
				p.OwnAhead++
			}
		}
	}
	return p, err
}
