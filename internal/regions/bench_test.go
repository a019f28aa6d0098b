package regions_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tabletrail"
	"tabletrail/internal/base/must"
	labsurvey "tabletrail/internal/lab/survey"
)

var (
	benchScale   = flag.Float64("scale", 1, "the size of the benchmark's programme, where 1 is 25 million rows in 200 regions")
	benchRegions = flag.Int("regions", 8, "how many of those regions take part")
	benchLaptops = flag.Int("laptops", 5, "how many laptops a mean one has")
)

// A programme is the fleet's national one, with names proved. It leaves the tables under the species and the staff empty.
type programme struct {
	*labsurvey.Survey
	dir     string
	hub     *tabletrail.DB
	laptops []*fieldLaptop
	random  *rand.Rand
}

// A fieldLaptop takes its next backlog from those that are left for its region.
type fieldLaptop struct {
	*tabletrail.DB
	left *[]*labsurvey.Backlog
}

// openWithKey opens a copy that has a key of its own.
func (p *programme) openWithKey(name string, open func(dir string) (*tabletrail.DB, error)) (db *tabletrail.DB) {
	(&world{dir: p.dir}).asUser(name, func() {
		db = must.Get(open(filepath.Join(p.dir, name)))
		must.Get(db.LaptopKey())
	})
	db.Author = fmt.Sprintf("%s <%[1]s@example.org>", name)
	return db
}

// newProgramme returns one whose regions have yet to be made.
func newProgramme(ctx context.Context, dir string) *programme {
	s := must.Get(labsurvey.New(labsurvey.Spec{Scale: *benchScale, Seed: 1, Regions: *benchRegions}))
	p := &programme{Survey: s, dir: dir, random: rand.New(rand.NewPCG(1, 1))}
	p.hub = p.openWithKey("hub", func(dir string) (*tabletrail.DB, error) { return tabletrail.Init(ctx, dir) })
	files := filepath.Join(dir, "files")
	must.Do(s.Write(ctx, files))
	must.Get(p.hub.Exec(ctx, s.Schema()))
	for _, t := range s.Tables {
		if t.Name == "species_counts" || !strings.HasPrefix(t.Name, "species_") && !strings.HasPrefix(t.Name, "staff_") {
			must.Get(p.hub.Import(ctx, t.Name, filepath.Join(files, t.Name+".csv"), tabletrail.ImportOptions{}))
		}
	}
	must.Do(os.RemoveAll(files))
	must.Do(p.hub.SetRule(ctx, "curators", "hub@example.org"))
	must.Get(p.hub.DeclareRegions(ctx, s.RegionColumn()))
	must.Do(p.hub.AddRemote(ctx, "origin", filepath.Join(dir, "host"), ""))
	must.Get(p.hub.Sync(ctx, tabletrail.SyncOptions{Message: "Load the survey"}))
	return p
}

// staff gives each region laptops, by its size, and some backlogs for each. The whole survey gets one too.
func (p *programme) staff(ctx context.Context, backlogs int) {
	var invitations []tabletrail.Invitation
	for _, region := range append(p.Regions, p.Survey) {
		left := must.Get(region.Plan(labsurvey.Shape{Laptops: 2 * backlogs * *benchLaptops, Days: 3}, 1))
		for range region.Own(labsurvey.Shape{Laptops: *benchLaptops}).Laptops {
			person := fmt.Sprintf("p%d <p%[1]d@example.org>", len(p.laptops))
			invitations = append(invitations, must.Get(p.hub.Invite(ctx, tabletrail.InviteOptions{Person: person, Region: region.Name})))
			p.laptops = append(p.laptops, &fieldLaptop{left: &left})
		}
	}
	must.Get(p.hub.ShareMembers(ctx))
	must.Get(p.hub.Exchange(ctx))
	for i, l := range p.laptops {
		l.DB = p.openWithKey(fmt.Sprint("p", i), func(dir string) (*tabletrail.DB, error) {
			return tabletrail.Join(ctx, invitations[i], dir, tabletrail.JoinOptions{})
		})
	}
	must.Get(p.hub.Exchange(ctx))
}

// work has a share of the laptops sync a backlog each, on whatever they last heard. It returns how many did.
func (p *programme) work(ctx context.Context, share float64) (backlogs int) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, i := range p.random.Perm(len(p.laptops))[:int(share*float64(len(p.laptops)))] {
		l := p.laptops[i]
		if len(*l.left) == 0 {
			continue
		}
		scripts := (*l.left)[0].Scripts()
		*l.left = (*l.left)[1:]
		backlogs++
		group.Go(func() error {
			for _, script := range scripts {
				must.Get(l.Exec(ctx, script))
				must.Get(l.Commit(ctx, "A day's work"))
			}
			_, err := l.Sync(ctx, tabletrail.SyncOptions{})
			return err
		})
	}
	must.Do(group.Wait())
	return backlogs
}

func (p *programme) close() {
	for _, l := range p.laptops {
		must.Do(l.Close())
	}
	must.Do(p.hub.Close())
}

// BenchmarkExchange times the exchange alone. Before each, half the laptops have synced a backlog.
func BenchmarkExchange(b *testing.B) {
	ctx := b.Context()
	p := newProgramme(ctx, b.TempDir())
	defer p.close()
	must.Get(p.hub.Exchange(ctx))
	p.staff(ctx, 20)
	var backlogs int
	for b.Loop() {
		b.StopTimer()
		backlogs += p.work(ctx, 0.5)
		b.StartTimer()
		must.Get(p.hub.Exchange(ctx))
	}
	b.ReportMetric(float64(b.Elapsed()/time.Millisecond)/float64(backlogs), "ms/backlog")
	if v := must.Get(p.hub.VerifyRegions(ctx)); len(v.Faults) > 0 {
		b.Fatal(v.Faults)
	}
}
