package committing_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/table"
	"tabletrail/internal/lab/apitest"
)

// identities returns those of a table's rows in the working set, by the text in their second column.
func identities(t *testing.T, db *tabletrail.DB, name string) map[string]tabletrail.Identity {
	table := must.Get(must.Get(db.State()).Working().Table(name))
	all := map[string]tabletrail.Identity{}
	for _, row := range must.Get(table.Find(t.Context(), tabletrail.Search{Limit: 1000}, time.Minute)).Rows {
		if slices.ContainsFunc(slices.Collect(maps.Values(all)), row.Identity.Is) {
			t.Fatalf("two rows of %s are %s", name, row.Identity)
		}
		all[strings.Trim(row.Values[1].String(), "'")] = row.Identity
	}
	return all
}

// fates says of each row that is there now which of some earlier ones it is.
func fates(was, now map[string]tabletrail.Identity) string {
	var all []string
	for _, name := range slices.Sorted(maps.Keys(now)) {
		fate := "new"
		for earlier, id := range was {
			if id.Is(now[name]) {
				fate = earlier
			}
		}
		all = append(all, name+"="+fate)
	}
	return strings.Join(all, " ")
}

// playSteps runs scripts, and commits where one is "commit".
func playSteps(t *testing.T, db *tabletrail.DB, steps string) {
	for step := range strings.SplitSeq(steps, " | ") {
		switch verb, rest, _ := strings.Cut(step, " "); verb {
		case "commit":
			must.Get(db.Commit(t.Context(), "Step"))
		case "branch":
			must.Do(db.Switch(t.Context(), rest, true))
		case "switch":
			must.Do(db.Switch(t.Context(), rest, false))
		case "merge":
			must.Get(db.Merge(t.Context(), "", rest))
		case "undo":
			must.Get(db.Undo(t.Context(), tabletrail.UndoOptions{}))
		case "revert":
			must.Get(db.Revert(t.Context(), rest, 0))
		case "restore":
			must.Do(db.Restore(t.Context(), rest))
		default:
			must.Get(db.Exec(t.Context(), step))
		}
	}
}

func TestWhichRowIsWhich(t *testing.T) {
	const (
		columns = "(id INTEGER PRIMARY KEY, name TEXT, n INTEGER)"
		values  = "VALUES (1, 'weir', 5), (2, 'marsh', 7)"
		both    = "marsh=marsh weir=weir"
	)
	cases := map[string]string{
		"UPDATE t SET name = 'dam' WHERE id = 1":                                                                                          "dam=weir marsh=marsh",
		"UPDATE t SET id = id + 10; UPDATE t SET id = 13 - id":                                                                            both,
		"INSERT INTO t VALUES (1, 'dam', 0) ON CONFLICT DO UPDATE SET name = 'dam', id = 3":                                               "dam=weir marsh=marsh",
		"REPLACE INTO t VALUES (1, 'dam', 5), (2, 'marsh', 7)":                                                                            "dam=new marsh=marsh",
		"DELETE FROM t; INSERT INTO t VALUES (1, 'weir', 5), (2, 'marsh', 8)":                                                             "marsh=new weir=weir",
		"DELETE FROM t | commit | INSERT INTO t " + values:                                                                                "marsh=new weir=new",
		"UPDATE t SET id = 3, name = 'dam' WHERE id = 1 | INSERT INTO t VALUES (1, 'weir', 5)":                                            "dam=weir marsh=marsh weir=new",
		"UPDATE t SET id = 3 WHERE id = 1; DELETE FROM t WHERE id = 3; REPLACE INTO t " + values:                                          both,
		"REPLACE INTO t " + values + "; UPDATE t SET id = 3, name = 'dam' WHERE id = 1; REPLACE INTO t " + values:                         "dam=weir marsh=marsh weir=new",
		"UPDATE t SET id = 3 WHERE id = 1 | commit | UPDATE t SET id = 1, name = 'dam' WHERE id = 3; INSERT INTO t VALUES (3, 'weir', 5)": "dam=weir marsh=marsh weir=new",
		"INSERT INTO t VALUES (3, 'ford', 0) | UPDATE t SET id = 4 WHERE id = 3 | INSERT INTO t VALUES (3, 'bay', 0)":                     "bay=new ford=new " + both,

		"ALTER TABLE t ADD COLUMN u UUID DEFAULT (uuid()); ALTER TABLE t DROP COLUMN n": both,
		"ALTER TABLE t ALTER COLUMN id TYPE TEXT":                                       both,
		"ALTER TABLE t DROP PRIMARY KEY | commit | ALTER TABLE t ADD PRIMARY KEY (n)":   both,

		"CREATE TABLE c " + columns + "; INSERT INTO c SELECT * FROM t; DROP TABLE t; ALTER TABLE c RENAME TO t":                              both,
		"CREATE TABLE c " + columns + "; INSERT INTO c SELECT 3 - id, name, n FROM t; DROP TABLE t; ALTER TABLE c RENAME TO t":                "marsh=new weir=new",
		"CREATE TABLE c AS SELECT * FROM t; DROP TABLE t; ALTER TABLE c RENAME TO t":                                                          both,
		"CREATE TABLE c AS SELECT id, name FROM t; DROP TABLE t; ALTER TABLE c RENAME TO t":                                                   "marsh=new weir=new",
		"CREATE TABLE c " + columns + "; INSERT INTO c SELECT * FROM t | commit | DROP TABLE t; ALTER TABLE c RENAME TO t":                    both,
		"ALTER TABLE t RENAME TO kept; CREATE TABLE t " + columns + "; INSERT INTO t SELECT * FROM kept":                                      both,
		"ALTER TABLE t RENAME TO old; CREATE TABLE t " + columns + "; INSERT INTO t SELECT * FROM old; DROP TABLE old":                        both,
		"ALTER TABLE t RENAME TO old; CREATE TABLE t " + columns + "; INSERT INTO t " + values + "; DROP TABLE old":                           both,
		"CREATE TABLE c AS SELECT * FROM t; DROP TABLE t | commit | CREATE TABLE t " + columns + "; INSERT INTO t SELECT * FROM c":            "marsh=new weir=new",
		"ALTER TABLE t DROP PRIMARY KEY | commit | CREATE TABLE c AS SELECT * FROM t; DELETE FROM t; INSERT INTO t SELECT * FROM c":           both,
		"ALTER TABLE t RENAME TO x | CREATE TABLE c AS SELECT * FROM x; DROP TABLE x | ALTER TABLE c RENAME TO x; ALTER TABLE x RENAME TO t":  both,
		"ALTER TABLE t DROP PRIMARY KEY | commit | CREATE TABLE c AS SELECT * FROM t; DELETE FROM t; INSERT INTO t SELECT id, name, 7 FROM c": "marsh=new weir=new",
		"ALTER TABLE t RENAME n TO m | CREATE TABLE c AS SELECT * FROM t; DROP TABLE t; ALTER TABLE c RENAME TO t":                            both,

		"UPDATE t SET id = 3 WHERE id = 1 | commit | undo":                    both,
		"DELETE FROM t | commit | revert HEAD":                                both,
		"REPLACE INTO t VALUES (1, 'ford', 0) | commit | restore HEAD~1":      both,
		"REPLACE INTO t VALUES (1, 'ford', 0) | commit | undo | restore HEAD": both,
	}
	for _, load := range []string{values, "SELECT * FROM (" + values + ")"} { // the second is a first load, without marks
		for steps, want := range cases {
			db := apitest.NewDB(t, "CREATE TABLE t "+columns+"; INSERT INTO t "+load)
			was := identities(t, db, "t")
			playSteps(t, db, steps)
			if got := fates(was, identities(t, db, "t")); got != want {
				t.Errorf("%s\ngives %s, want %s", steps, got, want)
			}
		}
	}
}

func TestACommittedTableCannotTakeTheNameOfOneThatIsLongGone(t *testing.T) {
	db := apitest.NewDB(t, "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE u (id INTEGER PRIMARY KEY)")
	playSteps(t, db, "ALTER TABLE u RENAME TO v | commit | ALTER TABLE v RENAME TO u; DROP TABLE t | commit")
	if _, err := db.Exec(t.Context(), "ALTER TABLE u RENAME TO t"); err == nil || !strings.Contains(err.Error(), "once called t") {
		t.Errorf("the rename gives %v", err)
	}
}

// The rows of two first loads have no marks to tell them apart.
func TestAnEditNeverReachesTheFirstLoadOfAnotherTable(t *testing.T) {
	load := func(name, rows string) string {
		return fmt.Sprintf("CREATE TABLE %s (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO %[1]s SELECT *, NULL FROM (VALUES %s)", name, rows)
	}
	start := "branch ben | " + load("t", "(1, 'bay')") + " | commit | switch main | " + load("t", "(1, 'weir'), (2, 'marsh')") +
		" | commit | branch cy | UPDATE t SET note = 'dry' WHERE id = 1 | commit | switch main | "
	other := load("u", "(1, 'marsh'), (2, 'weir')")
	for _, steps := range []string{
		other + " | commit | ALTER TABLE t RENAME TO o; ALTER TABLE u RENAME TO t | commit | DROP TABLE o | commit",
		"ALTER TABLE t RENAME TO o | commit | " + other + "; ALTER TABLE u RENAME TO t | commit | DROP TABLE o | commit",
		"DELETE FROM t WHERE id = 1 | commit | merge ben",
	} {
		for range 6 { // which table's ID is kept is a matter of chance
			db := apitest.NewDB(t, "CREATE TABLE first (id INTEGER)")
			playSteps(t, db, start+steps+" | merge cy")
			if apitest.One(db.SQL(), "SELECT count(*) FROM t WHERE note IS NOT NULL") != int64(0) || must.Get(must.Get(db.State()).CountConflicts(t.Context())) == 0 {
				t.Fatalf("%s\ndoesn't clash with the note", steps)
			}
		}
	}
}

func TestAnEqualRowInAnothersPlaceIsNoDifference(t *testing.T) {
	db := apitest.NewDB(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'weir')")
	playSteps(t, db, "DELETE FROM t | commit | INSERT INTO t VALUES (1, 'weir') | commit")
	if diff := must.Get(must.Get(db.State()).Diff(t.Context(), "HEAD~2", "HEAD")); len(diff.Tables) > 0 {
		t.Errorf("%d tables differ", len(diff.Tables))
	}
}

func TestNoCommitHasAKeyThatWasNeverCommitted(t *testing.T) {
	const (
		insert = "INSERT INTO t VALUES ('secret', 'Ann')"
		rekey  = "UPDATE t SET id = 'P1'"
	)
	for _, steps := range []string{
		insert + "; " + rekey,
		insert + " | commit | " + rekey + " | commit | undo | undo",
		insert + "; ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (name); " + rekey,
		"ALTER TABLE t RENAME TO s; CREATE TABLE u (id TEXT PRIMARY KEY, name TEXT); INSERT INTO u SELECT * FROM (VALUES ('secret', 'Ann')); " +
			"UPDATE u SET id = 'P1'; ALTER TABLE u RENAME TO t",
	} {
		db := apitest.NewDB(t, "CREATE TABLE t (id TEXT PRIMARY KEY, name TEXT)")
		playSteps(t, db, steps+" | commit")
		if id := must.Get(table.ParseRowID(string(identities(t, db, "t")["Ann"]))); strings.Contains(id.First, "secret") {
			t.Errorf("%s\nleaves the first key %q", steps, id.First)
		}
	}
}

// Each row has a name of its own, so it must keep its identity for as long as that name is there. Only its first commit may
// give it another.
func TestRandomStatementsKeepIdentitiesApartAndTheHashPlain(t *testing.T) {
	const schema = `CREATE TABLE p (id INTEGER PRIMARY KEY, name TEXT);
		CREATE TABLE c (id INTEGER REFERENCES p ON UPDATE CASCADE ON DELETE CASCADE, name TEXT, part INTEGER, PRIMARY KEY (id, part))`
	for seed := range uint64(4) {
		r := rand.New(rand.NewPCG(seed, 0))
		db := apitest.NewDB(t, schema)
		known := map[string]tabletrail.Identity{}
		committed := map[string]bool{}
		for step := range 60 {
			var script []string
			for n := range 1 + r.IntN(4) {
				script = append(script, randomStatement(r, fmt.Sprint("r", step, "_", n)))
			}
			must.Get(db.Exec(t.Context(), strings.Join(script, "; ")))
			for _, table := range []string{"p", "c"} {
				for name, id := range identities(t, db, table) {
					id = tabletrail.Identity(table) + id
					if was, isKnown := known[name]; was != id && (isKnown || slices.Contains(slices.Collect(maps.Values(known)), id)) {
						t.Fatalf("seed %d: after %s, %s is %s, and was %q", seed, script, name, id, was)
					}
					known[name] = id
				}
			}
			if r.IntN(8) == 0 && !must.Get(db.State()).Clean() {
				must.Get(db.Commit(t.Context(), "Step"))
				for _, table := range []string{"p", "c"} {
					for name, id := range identities(t, db, table) {
						if id = tabletrail.Identity(table) + id; committed[name] && id != known[name] {
							t.Fatalf("seed %d: a commit made %s %s, which was %s", seed, name, id, known[name])
						}
						known[name] = id
						committed[name] = true
					}
				}
			}
		}
		requirePlainHash(t, db, schema)
	}
}

func randomStatement(r *rand.Rand, name string) string {
	a, b := r.IntN(5), r.IntN(5)
	return []string{
		fmt.Sprintf("INSERT OR IGNORE INTO p VALUES (%d, '%s')", a, name),
		fmt.Sprintf("INSERT OR IGNORE INTO p SELECT %d, '%s' FROM (SELECT count(*) FROM p)", a, name),
		fmt.Sprintf("INSERT INTO p VALUES (%d, '%[2]s'), (%[1]d, '%[2]sb'), (%[1]d, '%[2]sc') ON CONFLICT DO UPDATE SET id = %[3]d + length(excluded.name)",
			a, name, r.Int64N(1e12)),
		fmt.Sprintf("REPLACE INTO p VALUES (%d, '%s')", a, name),
		fmt.Sprintf("REPLACE INTO c SELECT id, '%s', %d FROM p WHERE id = %d", name, b, a),
		fmt.Sprintf("UPDATE OR IGNORE p SET id = %d WHERE id = %d", a, b),
		fmt.Sprintf("DELETE FROM p WHERE id = %d", a),
	}[r.IntN(7)]
}

// requirePlainHash compares a database's hash with that of a first load of its rows, which have no marks.
func requirePlainHash(t *testing.T, db *tabletrail.DB, schema string) {
	rows := db.SQL()
	script := fmt.Sprintf("%s; INSERT INTO p SELECT * FROM (VALUES %s); INSERT INTO c SELECT * FROM (VALUES %s) WHERE column1 IS NOT NULL", schema,
		apitest.One(rows, "SELECT group_concat(format('(%d, %Q)', id, name)) FROM p"),
		apitest.One(rows, "SELECT coalesce(group_concat(format('(%d, %Q, %d)', id, name, part)), '(NULL, NULL, NULL)') FROM c"))
	want := must.Get(must.Get(apitest.NewDB(t, script).State()).Working().Hash())
	if got := must.Get(must.Get(db.State()).Working().Hash()); got != want {
		t.Errorf("the hash is %s, and without marks %s", got, want)
	}
}
