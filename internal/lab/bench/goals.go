package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tabletrail/internal/host/link"
	"tabletrail/internal/lab/fleet"
	"tabletrail/internal/lab/proc"
	"tabletrail/internal/lab/survey"
)

// goals is a run of the Goals suite.
type goals struct {
	*bench
	survey         *survey.Survey
	office, sqlite *proc.Laptop
	dolt, duckDB   *proc.Laptop // nil unless they were asked for
	other          *proc.Laptop // a clone of the office
	// lookup and oneRow are about one row of species_counts.
	lookup, oneRow string
	startUp        timing // the sqlite3 shell's
}

const (
	surveyURL = "s3://bench/survey"
	ourColumn = "tabletrail"
)

// Goals times the survey's first day, queries and edits beside the sqlite3 shell, which has the same keys, index and
// checked foreign keys.
func Goals(b *bench) {
	g := &goals{bench: b, sqlite: b.laptop("sqlite3", "sqlite")}
	host, err := proc.StartHost(b.ctx, proc.HostSpec{Program: b.Program, Dir: b.path("host"), Nodes: 1})
	if !b.ok(err) {
		return
	}
	defer host.Stop()
	for _, step := range []func(){g.imports, func() { g.clones(host) }, g.starts, g.queries, g.summaries, g.export, g.oneCell, g.bulk} {
		if b.err == nil {
			step()
		}
	}
}

// compare records our figure beside the sqlite3 shell's.
func (g *goals) compare(row string, ours, theirs timing) {
	g.record(row, ourColumn, ours)
	g.record(row, "sqlite3", inTime(theirs.wall))
	g.record(row, "ratio", rounded(float64(ours.wall)/float64(theirs.wall)))
}

func (g *goals) lite(script string) timing {
	return g.exit(0, g.sqlite, proc.Command{Args: []string{"-bail", "-csv", "-header", "db"}, Stdin: "PRAGMA foreign_keys = ON;\n" + script})
}

// generate writes the survey, and returns its folder.
func (g *goals) generate(shuffle bool) string {
	dir := g.path("data")
	g.remove(dir)
	s, err := survey.New(survey.Spec{Scale: g.Scale, Seed: 1, Shuffle: shuffle})
	if g.ok(err) {
		g.survey = s
		g.ok(s.Write(g.ctx, dir))
	}
	return dir
}

func (g *goals) load(name, data string) (*proc.Laptop, timing) {
	l := g.laptop(g.Program, name)
	t := g.run(l, "init").plus(g.sql(l, g.survey.Schema()))
	for _, table := range g.survey.Tables {
		t = t.plus(g.run(l, "import", table.Name, filepath.Join(data, table.Name+".csv")))
	}
	return l, t.plus(g.run(l, "commit", "-m", "Import the survey"))
}

func (g *goals) imports() {
	data := g.generate(true)
	if g.err != nil {
		return
	}
	l, shuffled := g.load("shuffled", data)
	hash := g.hash(l)
	g.remove(l.Dir)

	var sorted timing
	g.office, sorted = g.load("office", g.generate(false))
	g.same("the hash of the shuffled files", hash, g.hash(g.office))

	script := "PRAGMA cache_size = -262144;\nBEGIN;\n" + g.survey.Schema()
	for _, table := range g.survey.Tables {
		script += fmt.Sprintf(".import --csv --skip 1 ../data/%s.csv %[1]s\n", table.Name)
	}
	theirs := g.lite(script + "COMMIT;\n")
	g.compare("import and commit", sorted, theirs)
	g.compare("the same, shuffled (sqlite3: sorted)", shuffled, theirs)
	g.record("size with indexes", ourColumn, inBytes(g.size(g.office.Dir)))
	g.record("size with indexes", "sqlite3", inBytes(g.size(g.sqlite.Dir)))
	g.importIntoDolt()
	g.importIntoDuckDB()
	g.remove(data)
}

func (g *goals) clones(host *proc.Host) {
	direct := "http://" + host.Addrs[0]
	g.office.Endpoint = direct
	g.office.Key = host.Key
	g.run(g.office, "remote", "add", "origin", surveyURL)
	g.record("first push, loopback", ourColumn, g.run(g.office, "push"))
	clone := func(endpoint string) timing {
		g.other = g.laptop(g.Program, "other")
		g.other.Endpoint = endpoint
		g.other.Key = host.Key
		t := g.run(g.other, "clone", surveyURL, ".")
		g.same("the clone's hash", g.hash(g.other), g.hash(g.office))
		return t
	}
	if g.DownMbit > 0 {
		settings := fleet.Links()["field"]
		settings.DownBits = g.DownMbit * 1e6
		wire, err := link.Listen(host.Addrs, settings, nil)
		if !g.ok(err) {
			return
		}
		defer wire.Close()
		t := clone(wire.URL())
		bytes := wire.Stats().BytesDown
		needs := time.Duration(float64(bytes) * 8 / settings.DownBits * float64(time.Second))
		g.record("clone, field link", ourColumn, fmt.Sprintf("%v; %s take %s", t, inBytes(bytes), inTime(needs)))
		g.record("clone, field link", "ratio", fmt.Sprintf("%.3f", float64(t.wall)/float64(needs)))
	}
	g.record("clone, loopback", ourColumn, clone(direct))
}

func (g *goals) starts() {
	key := g.lite("SELECT format('sample_id = %Q AND species_id = %d', sample_id, species_id) " +
		"FROM species_counts WHERE individuals > 0 LIMIT 1 OFFSET 100;").body()
	if len(key) < 2 {
		g.same("looking for a row", key, "a key")
		return
	}
	g.oneRow = " WHERE " + key[1:len(key)-1] // it comes in quotes
	g.lookup = "SELECT individuals FROM species_counts" + g.oneRow
	g.startUp = g.repeat(func() timing { return g.run(g.sqlite, "db", "SELECT 1") })
	g.compare("start-up", g.saying(g.read(g.office, "sql", "SELECT 1"), "1"), g.startUp)
	g.askDolt("start-up", "SELECT 1", "1")
	found := g.query(g.office, g.lookup)
	want := g.lite(g.lookup).body()
	g.same("the lookup", found.body(), want)
	g.compare("point lookup (sqlite3: start-up)", found, g.startUp)
	g.askDolt("point lookup (sqlite3: start-up)", g.lookup, want)
	g.compare("status (sqlite3: start-up)", g.saying(g.read(g.office, "status"), "nothing to commit"), g.startUp)
}

func (g *goals) queries() {
	// The species is the one whose counts come closest to 3 in 1,000.
	species := g.lite("SELECT species_id FROM species_counts GROUP BY 1 " +
		"ORDER BY abs(count(*) - (SELECT count(*) * 0.003 FROM species_counts)), 1 LIMIT 1;").body()
	for _, q := range []struct{ name, text string }{
		{"GROUP BY into 7 groups", "SELECT life_stage, count(*), sum(individuals) FROM species_counts " +
			"WHERE life_stage > '' GROUP BY life_stage ORDER BY 1"},
		{"GROUP BY sample", "SELECT sample_id, count(*) FROM species_counts GROUP BY sample_id ORDER BY 1"},
		{"GROUP BY under an OR", "SELECT species_id % 7, count(*) FROM species_counts WHERE species_id > 5 OR certainty > '' GROUP BY 1 ORDER BY 1"},
		{"count(*)", "SELECT count(*) FROM species_counts"},
		{"filter", "SELECT sample_id, species_id FROM species_counts WHERE life_stage = 'adult' AND certainty > 'z'"},
		{"indexed join", "SELECT s.gear, count(*), sum(c.individuals) FROM species_counts c JOIN samples s ON s.sample_id = c.sample_id " +
			"WHERE c.species_id = " + species + " AND s.gear > '' GROUP BY s.gear ORDER BY 1"},
		{"unindexed join", "SELECT count(*) FROM visits v JOIN sites s ON s.opened_on = v.visited_on WHERE s.opened_on > '0000-01-01'"},
	} {
		ours := g.query(g.office, q.text)
		theirs := g.repeat(func() timing { return g.lite(q.text) })
		g.same(q.name, plain(ours.body()), plain(theirs.body()))
		g.compare(q.name, ours, theirs)
		if q.name != "unindexed join" { // Dolt's would take longer than all else
			g.askDolt(q.name, q.text, theirs.body())
		}
	}
}

func (g *goals) export() {
	var ours, theirs timing
	file := g.path("export.csv")
	for _, table := range g.survey.Tables {
		theirs = theirs.plus(g.lite(fmt.Sprintf(".once ../export.csv\nSELECT * FROM %s;", table.Name)))
		g.remove(file)
		ours = ours.plus(g.run(g.office, "export", table.Name, file))
		g.same("the lines exported from "+table.Name, g.lines(file), table.Rows+1)
		g.saying(g.run(g.office, "import", table.Name, file, "--replace", "--dry-run"), "0 added, 0 changed, 0 deleted")
		g.remove(file)
	}
	g.compare("export all as CSV", ours, theirs)
}

// diskSync times an append to a file and its sync, of which each command that writes needs one.
func (g *goals) diskSync() timing {
	f, err := os.Create(g.path("synced"))
	if !g.ok(err) {
		return timing{}
	}
	defer f.Close()
	return g.repeat(func() timing {
		began := time.Now()
		_, err := f.Write(make([]byte, 16<<10))
		g.ok(err)
		g.ok(f.Sync())
		return timing{wall: time.Since(began)}
	})
}
