package bench

import (
	"fmt"
	"hash/crc32"
	"strconv"

	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/proc"
)

// commands is one column of the Commands suite.
type commands struct {
	*bench
	t      grid
	db     *proc.Laptop
	loaded string // the hash of the table as it was imported
}

// Commands times every command and SQL path on one table of each size and width. Each group of steps starts from
// the table as it was imported.
func Commands(b *bench) {
	for _, columns := range b.Columns {
		for _, rows := range b.Rows {
			if rows < 1 || columns < leastColumns {
				b.ok(fmt.Errorf("a table needs at least 1 row and %d columns", leastColumns))
			}
			c := &commands{bench: b, t: grid{rows, columns}}
			for _, step := range []func(){c.files, c.remotes, c.reads, c.writes, c.schemas, c.versions, c.upkeep} {
				if b.err == nil {
					step()
				}
			}
		}
	}
}

func (c *commands) note(row string, t timing) timing {
	c.record(row, c.t.String(), t)
	return t
}

// ask times a query whose answer is known.
func (c *commands) ask(row, text string, want any) {
	c.same(row, c.note(row, c.query(c.db, text)).body(), want)
}

func (c *commands) expect(l *proc.Laptop, text string, want any) {
	c.same(text, c.sql(l, text).body(), want)
}

// change times a statement, checks it with a query, and takes it back.
func (c *commands) change(row, statement, check string, want any) {
	c.note(row, c.sql(c.db, statement))
	c.expect(c.db, check, want)
	c.run(c.db, "restore")
}

func (c *commands) files() {
	file := c.file(c.t, true)
	shuffled := c.laptop(c.Program, "db")
	c.run(shuffled, "init")
	c.sql(shuffled, c.t.schema())
	c.note("import, shuffled", c.run(shuffled, "import", "t", file))
	c.loaded = c.hash(shuffled)

	c.db = c.laptop(c.Program, "db")
	c.note("init", c.run(c.db, "init"))
	c.note("import, sorted, guessing types", c.run(c.db, "import", "t", c.file(c.t, false), "--key", "id"))
	c.note("commit all", c.run(c.db, "commit", "-m", "Import"))
	c.same("hash", c.note("hash", c.read(c.db, "hash")).out, c.loaded)
	c.record("size", c.t.String(), inBytes(c.size(c.db.Dir)))
	c.note("import --update, no change", c.saying(c.run(c.db, "import", "t", file, "--update"), "0 added, 0 changed"))

	imported := crc32.NewIEEE()
	exported := crc32.NewIEEE()
	c.pour(imported, file)
	c.remove(file)
	c.note("export", c.run(c.db, "export", "t", file, "--plain"))
	c.pour(exported, file)
	c.same("the export's checksum", exported.Sum32(), imported.Sum32())
	c.remove(file)
}

func (c *commands) reads() {
	t, middle := c.t, (c.t.rows+1)/2
	c.note("status", c.saying(c.read(c.db, "status"), "nothing to commit"))
	c.note("tables", c.saying(c.read(c.db, "tables"), fmt.Sprint(t.columns, " columns")))
	c.note("schema", c.saying(c.read(c.db, "schema"), "label TEXT"))
	c.note("log", c.saying(c.read(c.db, "log"), "Import"))
	c.note("blame", c.saying(c.read(c.db, "blame", "t", strconv.Itoa(middle)), "Import"))
	c.ask("SELECT by key", fmt.Sprint("SELECT n FROM t WHERE id = ", middle), t.n(middle))
	c.ask("SELECT a range", fmt.Sprintf("SELECT count(n) FROM t WHERE id BETWEEN %d AND %[1]d + 999", middle), min(1000, t.rows-middle+1))
	c.ask("ORDER BY key LIMIT 1", "SELECT n FROM t ORDER BY id DESC LIMIT 1", t.n(t.rows))
	c.ask("count(*)", "SELECT count(*) FROM t", t.rows)
	c.ask("filter", "SELECT count(*) FROM t WHERE n = 7", t.count(func(id int) bool { return t.n(id) == 7 }))
	c.ask("GROUP BY", "SELECT sum(s) FROM (SELECT grp, sum(n) AS s FROM t GROUP BY grp)", t.sum(t.n))
	c.ask("expression on each row", "SELECT sum(n * grp) FROM t", t.sum(func(id int) int { return t.n(id) * t.grp(id) }))
	top := 1
	for id := range t.rows {
		if t.n(id+1) > t.n(top) {
			top = id + 1
		}
	}
	c.ask("ORDER BY another column", "SELECT id FROM t ORDER BY n DESC, id LIMIT 1", top)
	c.ask("join by key, 1 row in 1,000", "SELECT count(*) FROM t a JOIN t b ON b.id = a.id + 1 WHERE a.grp = 7",
		t.count(func(id int) bool { return t.grp(id) == 7 && id < t.rows }))
}

func (c *commands) writes() {
	t := c.t
	total := c.t.sum(c.t.n)
	const sum, count = "SELECT sum(n) FROM t", "SELECT count(*) FROM t"
	tenth := (t.rows + 9) / 10
	c.change("INSERT one", "INSERT INTO t (id, n) VALUES (0, 1)", sum, total+1)
	c.change("upsert one", "INSERT INTO t (id, n) VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = n + 2", sum, total+2)
	c.change("DELETE one", "DELETE FROM t WHERE id = 1", count, t.rows-1)
	c.change("INSERT a tenth", "INSERT INTO t (id, n) SELECT -id, 1 FROM t WHERE id % 10 = 1", sum, total+tenth)
	c.change("DELETE a tenth", "DELETE FROM t WHERE id % 10 = 1", count, t.rows-tenth)
	c.change("DELETE all", "DELETE FROM t", count, 0)
}

func (c *commands) schemas() {
	t := c.t
	total := c.t.sum(c.t.n)
	c.change("ADD COLUMN", "ALTER TABLE t ADD COLUMN more TEXT", "SELECT count(*) FROM t WHERE more IS NULL", t.rows)
	c.change("RENAME COLUMN", "ALTER TABLE t RENAME COLUMN n TO m", "SELECT sum(m) FROM t", total)
	c.change("DROP COLUMN", "ALTER TABLE t DROP COLUMN grp", "SELECT sum(n) FROM t", total)
	c.change("ALTER COLUMN TYPE", "ALTER TABLE t ALTER COLUMN n TYPE TEXT", "SELECT count(*) FROM t WHERE n = '7'",
		t.count(func(id int) bool { return t.n(id) == 7 }))
	c.change("ADD CONSTRAINT CHECK", "ALTER TABLE t ADD CONSTRAINT small CHECK (n < 1000)", "SELECT count(*) FROM t", t.rows)
	const find = "SELECT count(n) FROM t WHERE grp = 7"
	found := t.count(func(id int) bool { return t.grp(id) == 7 })
	c.note("CREATE INDEX, and first use", c.sql(c.db, "CREATE INDEX by_grp ON t (grp)").plus(c.sql(c.db, find)))
	c.ask("SELECT by index, 1 row in 1,000", find, found)
	c.run(c.db, "restore")
}

func (c *commands) versions() {
	db := c.db
	total := c.t.sum(c.t.n)
	tenth := (c.t.rows + 9) / 10
	const sum = "SELECT sum(n) FROM t"
	c.note("tag", c.run(db, "tag", "loaded"))
	for i, size := range []struct {
		name, where string
		rows        int
	}{{"one cell", " WHERE id = 1", 1}, {"a tenth", " WHERE id % 10 = 1", tenth}} {
		note := func(step string, t timing) timing { return c.note(size.name+": "+step, t) }
		branch := func(name string) string { return fmt.Sprint(name, i) }
		changed := fmt.Sprintf(`"changed":%d,`, size.rows)
		c.run(db, "switch", "-c", branch("field"))
		note("UPDATE", c.sql(db, "UPDATE t SET n = n + 1"+size.where))
		note("status", c.saying(c.read(db, "status"), "changed"))
		note("diff --stat", c.saying(c.read(db, "diff", "--stat", "--json"), changed))
		note("commit", c.run(db, "commit", "-m", "Recount"))
		note("show", c.saying(c.read(db, "show"), "~ id=1\n"))
		c.same("trail_diff", note("trail_diff", c.query(db, "SELECT count(*) FROM trail_diff('HEAD~1', 'HEAD')")).body(), size.rows)
		note("switch", c.run(db, "switch", "main"))

		c.run(db, "switch", "-c", branch("lab"))
		c.commit(db, "UPDATE t SET label = 'lab'"+size.where)
		note("merge", c.run(db, "merge", branch("field")))
		c.expect(db, "SELECT sum(n), sum(label = 'lab') FROM t", fmt.Sprint(total+size.rows, ",", size.rows))
		note("revert", c.run(db, "revert", branch("field")))
		c.expect(db, sum, total)
		c.commit(db, "UPDATE t SET n = n + 2"+size.where)

		c.run(db, "switch", branch("field"))
		c.commit(db, "UPDATE t SET n = n + 5"+size.where)
		note("merge, all clashing", c.exit(judge.Conflict, db, proc.Command{Args: []string{"merge", branch("lab")}}))
		c.same("conflicts", note("count conflicts", c.query(db, "SELECT count(*) FROM trail_conflicts")).body(), size.rows)
		note("resolve and commit", c.run(db, "resolve", "--theirs").plus(c.run(db, "commit", "-m", "Settle")))
		c.expect(db, sum, total+2*size.rows)
		c.same("--at", note("sql --at", c.read(db, "sql", "--at", "loaded", "--format", "csv", "SELECT n FROM t WHERE id = 1")).body(), c.t.n(1))
		note("restore", c.run(db, "restore", "--from", "loaded"))
		c.same("restore", c.hash(db), c.loaded)
		c.run(db, "restore")
		c.run(db, "switch", "main")
	}
}

func (c *commands) remotes() {
	host := c.path("host")
	c.remove(host)
	c.run(c.db, "remote", "add", "origin", host)
	c.note("push all, to a folder", c.run(c.db, "push"))
	a := c.laptop(c.Program, "a")
	b := c.laptop(c.Program, "b")
	c.note("clone", c.run(a, "clone", host, "."))
	c.same("clone", c.hash(a), c.loaded)
	c.note("clone --seed", c.run(b, "clone", host, ".", "--seed", a.Dir))

	c.commit(a, "UPDATE t SET n = -1 WHERE id = 1")
	c.note("one cell: push", c.run(a, "push"))
	c.note("one cell: fetch", c.run(b, "fetch"))
	c.note("one cell: pull", c.run(b, "pull"))
	c.commit(a, "UPDATE t SET grp = -2 WHERE id = 1")
	c.commit(b, "UPDATE t SET label = 'b' WHERE id = 1")
	c.run(a, "sync")
	c.note("one cell: sync that merges", c.run(b, "sync"))
	c.expect(b, "SELECT n, grp, label FROM t WHERE id = 1", "-1,-2,b")

	c.commit(b, "UPDATE t SET n = -3 WHERE id = 1")
	c.commit(a, "UPDATE t SET n = -4 WHERE id = 1")
	c.run(b, "sync")
	c.note("one cell: sync that clashes", c.exit(judge.Conflict, a, proc.Command{Args: []string{"sync"}}))
	c.note("one cell: review", c.exit(judge.Conflict, b, proc.Command{Args: []string{"review"}}))
	c.expect(b, "SELECT base, ours, theirs FROM trail_conflicts", "-1,-3,-4")
	c.remove(b.Dir)
	c.note("gc --remote", c.run(a, "gc", "--remote"))
	c.note("verify --remote", c.saying(c.run(a, "verify", "--remote"), "ok"))
	c.remove(a.Dir, host)
}

func (c *commands) upkeep() {
	c.note("gc", c.run(c.db, "gc"))
	c.note("verify", c.saying(c.run(c.db, "verify"), "ok"))
	c.same("the hash at the end", c.hash(c.db), c.loaded)
}
