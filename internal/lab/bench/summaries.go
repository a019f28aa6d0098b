package bench

import (
	"fmt"
	"path/filepath"

	"tabletrail/internal/lab/proc"
)

const countsOfVisits = "visits v JOIN samples s USING (visit_id) JOIN species_counts c USING (sample_id)"

// summaries times the reports that join the survey's large tables.
func (g *goals) summaries() {
	for _, q := range []struct{ name, text string }{
		{"totals by site, four tables", "SELECT site_id, t.name, count(*), sum(c.individuals) FROM " + countsOfVisits +
			" JOIN sites t USING (site_id) GROUP BY 1, 2 ORDER BY 1"},
		{"the same for one site", "SELECT t.name, count(*), sum(c.individuals) FROM " + countsOfVisits +
			" JOIN sites t USING (site_id) WHERE site_id = 7 GROUP BY 1"},
		{"distinct species by site", "SELECT v.site_id, count(DISTINCT c.species_id) FROM " + countsOfVisits + " GROUP BY 1 ORDER BY 1"},
		{"taxon by year, five tables", "SELECT p.taxon_group, substr(CAST(v.visited_on AS TEXT), 1, 4), sum(c.individuals) FROM " + countsOfVisits +
			" JOIN sites t USING (site_id) JOIN species p USING (species_id) GROUP BY 1, 2 ORDER BY 1, 2"},
		{"each site's top species", "SELECT site_id, species_id, n FROM (SELECT v.site_id, c.species_id, sum(c.individuals) AS n, " +
			"row_number() OVER (PARTITION BY v.site_id ORDER BY sum(c.individuals) DESC, c.species_id) AS place FROM " + countsOfVisits +
			" GROUP BY 1, 2) WHERE place = 1 ORDER BY 1"},
		{"the top 20 rows", "SELECT sample_id, species_id, individuals FROM species_counts ORDER BY individuals DESC, 1, 2 LIMIT 20"},
	} {
		ours := g.query(g.office, q.text)
		theirs := g.repeat(func() timing { return g.lite(q.text) })
		g.same(q.name, plain(ours.body()), plain(theirs.body()))
		g.compare(q.name, ours, theirs)
		if g.duckDB != nil {
			t := g.repeat(func() timing { return g.askDuckDB(q.text) })
			g.same("DuckDB's "+q.name, plain(t.body()), plain(theirs.body()))
			g.record(q.name, "DuckDB", t)
		}
	}
}

// importIntoDuckDB gives its tables no keys, which it doesn't need for these queries.
func (g *goals) importIntoDuckDB() {
	if g.DuckDB == "" {
		return
	}
	g.duckDB = g.laptop(g.DuckDB, "duckdb")
	for _, table := range g.survey.Tables {
		g.askDuckDB(fmt.Sprintf("CREATE TABLE %s AS FROM '%s'", table.Name, filepath.Join("..", "data", table.Name+".csv")))
	}
}

func (g *goals) askDuckDB(text string) timing {
	const likeSQLite = "SET default_null_order = 'nulls_first_on_asc_last_on_desc';\n"
	return g.exit(0, g.duckDB, proc.Command{Args: []string{"-bail", "-csv", "-nullvalue", "", "db"}, Stdin: likeSQLite + text + ";\n"})
}
