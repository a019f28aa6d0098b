package merge_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/split"
	"tabletrail/internal/data/table"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/repo"
)

var splitSeeds = flag.Uint64("split-seeds", 150, "how many random histories each test of splits plays")

// A host is a shared branch and its review branches, kept as a lander keeps them.
type host struct {
	*lab
	rules   rules.Rules
	shared  *history.Commit
	reviews []*history.Commit
}

func (l *lab) host(shared string, holdBacklog bool) *host {
	return &host{lab: l, rules: rules.Rules{HoldBacklog: holdBacklog}, shared: l.head(shared)}
}

func (h *host) has(head, c *history.Commit) bool {
	has, err := h.repo.Graph.IsAncestor(c, head)
	h.ok(err)
	return has
}

// land takes a backlog.
func (h *host) land(tip *history.Commit) split.Outcome {
	h.Helper()
	if h.has(h.shared, tip) {
		return split.Outcome{Lands: tip}
	}
	m, err := merge.Start(h.Context(), h.repo.Graph, h.shared)
	h.ok(err)
	splitter := &split.Splitter{Graph: h.repo.Graph, Rules: h.rules}
	h.ok(splitter.Await(h.reviews...))
	out, err := splitter.Split(h.Context(), m, tip)
	h.ok(err)
	if out.Lands != nil {
		clashes, err := m.TryAdd(h.Context(), out.Lands)
		h.ok(err)
		if clashes > 0 {
			h.Fatal("what was to land clashes")
		}
		h.shared, err = m.Commit(h.Context(), history.Draft{Author: "lander", Fields: history.Fields{{Tag: history.TagLanded}}})
		h.ok(err)
	}
	h.reviews = slices.DeleteFunc(slices.Clone(h.reviews), func(c *history.Commit) bool {
		return h.has(h.shared, c) || out.Waits != nil && h.has(out.Waits, c)
	})
	if out.Waits != nil {
		h.reviews = append(h.reviews, out.Waits)
	}
	if out.Waits != nil && out.Lands != nil {
		again, err := split.WriteAgain(h.Context(), h.repo.Graph, out.Lands)
		h.ok(err)
		if again.Hash != out.Waits.Hash {
			h.Fatalf("the hold is %+v, and is made again as %+v", out.Waits, again)
		}
	}
	return out
}

// mayWaitWhole reports whether a backlog has a decision, or a base that may be unknown. Such rows are never put back.
func (h *host) mayWaitWhole(tip *history.Commit) bool {
	shared := h.repo.Graph.Ancestry(h.shared)
	commits, err := shared.Missing(tip)
	h.ok(err)
	bases, err := shared.Bases(tip)
	h.ok(err)
	return len(bases) > 1 || slices.ContainsFunc(commits, func(c *history.Commit) bool { return !c.Resolutions.IsZero() })
}

// at switches to a branch, and puts it at a commit.
func (l *lab) at(branch string, c *history.Commit) *lab { return l.fork(branch, c.Hash.String()) }

// openReview has the curator merge all that waits.
func (h *host) openReview() {
	var sources []repo.Source
	for _, c := range h.reviews {
		sources = append(sources, repo.Source{Name: c.Author, Commit: c})
	}
	h.at("curator", h.shared)
	if len(sources) > 0 {
		h.edit(func(w *repo.Work) error {
			_, err := w.MergeAll(h.Context(), sources, h.sign(w), "review")
			return err
		})
	}
}

// held lists what waits on one review branch.
func (h *host) held(review *history.Commit) (rows []split.Row) {
	for row, err := range split.Rows(h.Context(), h.repo.Graph, nil, h.shared, review, false, "") {
		h.ok(err)
		rows = append(rows, row)
	}
	count, err := split.Count(h.Context(), h.repo.Graph, h.shared, review, false)
	h.ok(err)
	if count != len(rows) {
		h.Fatalf("%d rows are said to wait, and %d are listed", count, len(rows))
	}
	return rows
}

// askedOfCurator leaves out the base of two equal values. Those are counts that clash for how they were made, and their
// base is unknown once they are held. It leaves out our author where ours may have had no part in the row.
const askedOfCurator = `SELECT kind, table_name, row_key, column_name, iif(kind = 'cell' AND ours = theirs, NULL, base), ours, theirs,
	iif(kind = 'cell', our_author, NULL), their_author FROM trail_conflicts`

// checkSplit checks that splitting theirs changes nothing for the curator: the conflict rows are the same, and so are
// the tables after each way of settling them.
func checkSplit(l *lab, ours, theirs string) split.Outcome {
	l.Helper()
	return checkSplitTaking(l, ours, theirs, merge.Ours, merge.Theirs)
}

// checkSplitTaking is checkSplit for some of the answers.
func checkSplitTaking(l *lab, ours, theirs string, sides ...merge.Side) split.Outcome {
	l.Helper()
	whole := l.host(ours, true)
	parts := l.host(ours, false)
	whole.land(l.head(theirs))
	out := parts.land(l.head(theirs))
	if out.Waits == nil {
		return out
	}
	if again := l.host(ours, false).land(l.head(theirs)); again.Waits.Hash != out.Waits.Hash {
		l.Fatal("one split gave two results")
	}
	if out.Lands != nil {
		l.at("curator", out.Lands).audit()
		l.at("curator", parts.shared).audit()
		if l.at("curator", out.Waits).dump() != l.fork("curator", theirs).dump() {
			l.Fatal("the review branch lacks the backlog's tables")
		}
	}
	for _, row := range parts.held(out.Waits) {
		l.Logf("held: %s %s: %s", row.Name, row.Held, row.Reason)
	}
	checkSameReviews(whole, parts, sides...)
	return out
}

func checkSameReviews(whole, parts *host, sides ...merge.Side) {
	whole.Helper()
	for _, side := range sides {
		var asked, tables [2]string
		for i, h := range []*host{whole, parts} {
			h.openReview()
			asked[i] = strings.Join(h.rows(askedOfCurator), "\n")
			finishWith(h.lab, side)
			tables[i] = h.dump()
		}
		if asked[0] != asked[1] {
			whole.Fatalf("the whole backlog has these conflicts:\n%s\n\nand its held rows these:\n%s", asked[0], asked[1])
		}
		if tables[0] != tables[1] {
			whole.Fatalf("taking %s of the whole backlog gives %q, and of its held rows %q", side, onlyIn(tables[0], tables[1]), onlyIn(tables[1], tables[0]))
		}
	}
}

// onlyIn returns the lines of one text that another lacks.
func onlyIn(text, other string) []string {
	return slices.DeleteFunc(strings.Split(text, "\n"), func(line string) bool { return slices.Contains(strings.Split(other, "\n"), line) })
}

// splitBase has every kind of constraint. Its tables are tiny, so that laptops meet in the same rows.
const splitBase = reviewBase + `;
CREATE TABLE pairs (site INT REFERENCES sites ON UPDATE CASCADE, day INT, low INT, high INT, PRIMARY KEY (site, day), CHECK (low <= high));
CREATE TABLE tags (id INTEGER PRIMARY KEY, code TEXT UNIQUE COLLATE NOCASE, next INT REFERENCES tags);
CREATE TABLE labels (tag TEXT REFERENCES tags (code) ON UPDATE CASCADE, text TEXT, seen COUNTER);
INSERT INTO sites VALUES (7, 'g', 7, 0);
INSERT INTO pairs VALUES (7, 1, 1, 5), (7, 2, 1, 5);
INSERT INTO tags VALUES (1, 'a', NULL), (2, 'x', 1);
INSERT INTO labels VALUES ('a', 'a', 0), ('x', 'x', 0), ('x', 'x', 0)`

// splitStatement returns a change to the tables of splitBase. It may well be refused.
func splitStatement(random *rand.Rand, definitions bool) string {
	if random.IntN(2) == 0 {
		return reviewStatement(random, definitions)
	}
	one := func(options ...string) string { return options[random.IntN(len(options))] }
	statement := one(
		"UPDATE pairs SET low = 4 WHERE day = $old", "UPDATE pairs SET high = 2 WHERE day = $old", "UPDATE pairs SET day = $new WHERE day = $old",
		"INSERT INTO pairs VALUES ($any, $new, 0, 9)", "UPDATE sites SET id = $new WHERE id = 7", "UPDATE counts SET id = $new WHERE id = $old",
		"UPDATE counts SET id = id + 10; UPDATE counts SET id = 13 - id WHERE id < 13", "UPDATE tags SET code = $text WHERE id = $any",
		"INSERT INTO tags VALUES ($new, $text, $any)", "UPDATE tags SET next = $any WHERE id = $old", "DELETE FROM tags WHERE id = $any",
		"DELETE FROM sites WHERE id = 2; UPDATE sites SET id = 2 WHERE id = 7",
		"UPDATE tags SET next = NULL", "INSERT INTO labels VALUES ($text, 'new', 1)", "UPDATE labels SET text = $text WHERE text = 'a'",
		"UPDATE labels SET seen = seen + 1", "DELETE FROM labels WHERE text = $text", "INSERT INTO samples VALUES ($new, $new, $text, 1)")
	if definitions && random.IntN(5) == 0 {
		statement = one(
			"ALTER TABLE tags ADD COLUMN shade TEXT DEFAULT $text", "ALTER TABLE pairs ADD COLUMN extra COUNTER DEFAULT 0; UPDATE pairs SET extra = day",
			"ALTER TABLE tags RENAME TO codes", "DROP TABLE labels", "ALTER TABLE labels DROP text", "CREATE UNIQUE INDEX lows ON pairs (low, site, day)",
			"ALTER TABLE samples ALTER COLUMN n TYPE INTEGER", "CREATE VIEW texts AS SELECT text FROM labels", "CREATE TABLE extra (id INTEGER PRIMARY KEY)")
	}
	return strings.NewReplacer("$old", one("1", "2"), "$new", one("3", "4"), "$any", one("1", "2", "3", "7"), "$text", one("'a'", "'x'", "'y'")).Replace(statement)
}

// workAtRandom commits a few changes on a branch.
func workAtRandom(l *lab, random *rand.Rand, branch string, definitions bool) *history.Commit {
	l.on(branch)
	for done, most := 0, 1+random.IntN(6); done < most || !l.view().Dirty(); done++ {
		if sql := splitStatement(random, definitions); l.try(sql) == nil {
			l.Logf("%s: %s", branch, sql)
		}
	}
	return l.commit().head(branch)
}

func forSeeds(t *testing.T, play func(*lab, *rand.Rand)) {
	for seed := range *splitSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(newLab(t), rand.New(rand.NewPCG(seed, 16)))
		})
	}
}

func TestSplitChangesNothingForTheCurator(t *testing.T) {
	long.Only(t)
	forSeeds(t, func(l *lab, random *rand.Rand) {
		l.exec(splitBase).commit()
		definitions := random.IntN(2) == 0
		for _, branch := range []string{"ana", "ben", "ana", "ben"}[:2+random.IntN(3)] {
			workAtRandom(l, random, branch, definitions)
		}
		if out := checkSplit(l, "ana", "ben"); out.Lands == nil {
			l.Fatal("the whole backlog waits")
		}
	})
}

// A laptop that is closed once it is saved never hears of the split, and may edit, delete or take back what is held.
func TestReviewShowsTheLastWordOfALaptopThatHasNotHeard(t *testing.T) {
	long.Only(t)
	forSeeds(t, func(l *lab, random *rand.Rand) {
		l.exec(splitBase).commit()
		workAtRandom(l, random, "ana", false)
		workAtRandom(l, random, "ana", false)
		whole := l.host("ana", true)
		parts := l.host("ana", false)
		for step := range 5 {
			if step > 0 && random.IntN(4) == 0 && l.tryRevert("ben") == nil {
				l.Log("ben reverts")
			} else {
				workAtRandom(l, random, "ben", false)
			}
			if step > 0 && parts.meetInLandedRows(l.head("ben"), l.head("ana")) {
				break
			}
			l.Log("ben syncs")
			whole.land(l.head("ben"))
			parts.land(l.head("ben"))
		}
		checkSameReviews(whole, parts, merge.Ours, merge.Theirs)
	})
}

// meetInLandedRows reports whether a laptop's new commit is to a table in which some of its earlier work has been merged
// with another's, or moves the parents of such a table. It then meets that merge, as it would have if none of the work had been held.
func (h *host) meetInLandedRows(own, other *history.Commit) bool {
	g := h.repo.Graph
	tables := map[string]int{}
	for _, pair := range [][2]*history.Commit{{h.head("main"), other}, {other, h.shared}, {h.head(own.Parents[0].String()), own}} {
		change, err := g.Delta(h.Context(), pair[0], pair[1])
		h.ok(err)
		changed, moved := map[string]bool{}, map[string]bool{}
		for _, t := range change.Tables {
			changed[t.Layout().Name] = true
			moves, err := table.KeyChangesIn(t.Rows)
			h.ok(err)
			moved[t.Layout().Name] = len(moves) > 0
		}
		for _, link := range change.To.Links() {
			if pair[1] == own && moved[link.Target.Name] {
				changed[link.Child.Name] = true
			}
		}
		for name := range changed {
			tables[name]++
		}
	}
	return slices.Contains(slices.Collect(maps.Values(tables)), 3)
}

// Laptops of every kind of change meet each other's splits, in turn. Each commit that comes of it must keep its constraints.
// Holding a whole backlog is the last resort, and must be rare.
func TestSplitsOfSplitsStaySound(t *testing.T) {
	long.Only(t)
	var wholes atomic.Uint64
	t.Cleanup(func() {
		t.Logf("%d backlogs waited whole", wholes.Load())
		if wholes.Load() > *splitSeeds/50 {
			t.Fail()
		}
	})
	forSeeds(t, func(l *lab, random *rand.Rand) {
		h := l.exec(splitBase).commit().host("main", false)
		definitions := random.IntN(2) == 0
		for range 8 {
			name := []string{"ana", "ben", "caz"}[random.IntN(3)]
			if len(h.reviews) > 0 && random.IntN(5) == 0 {
				l.Logf("%s reviews", name)
				h.at(name, h.shared).merge(h.reviews[random.IntN(len(h.reviews))].Hash.String())
				finishWith(l, []merge.Side{merge.Ours, merge.Theirs}[random.IntN(2)])
				continue
			}
			out := h.land(workAtRandom(l, random, name, definitions))
			l.Logf("%s syncs: %d clashes, %d rows held", name, out.Clashes, out.Rows)
			if out.Lands == nil && !h.mayWaitWhole(out.Waits) {
				wholes.Add(1)
			}
			for _, c := range append(out.Made, h.shared) {
				h.at("reader", c).audit()
			}
			for _, review := range h.reviews {
				h.held(review)
			}
			if out.Lands != nil && random.IntN(2) == 0 {
				l.Logf("%s hears", name)
				h.at(name, h.shared)
			}
		}
	})
}

// The second curator's laptop goes on twice without hearing that its decision was held. Its landed commit has that
// decision, which must not then pass for the old value.
func TestHeldDecisionOutlastsLaterWork(t *testing.T) {
	l := newLab(t)
	l.exec("CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, n COUNTER); INSERT INTO t VALUES (1, 0, 0), (2, 0, 0)").commit()
	h := l.host("main", false)
	h.land(l.on("ana").exec("UPDATE t SET a = 1 WHERE id = 1").commit().head("ana"))
	h.land(l.on("ben").exec("UPDATE t SET a = 2 WHERE id = 1").commit().head("ben"))
	for i, name := range []string{"curator", "deputy"} {
		h.at(name, h.shared).merge(h.reviews[0].Hash.String())
		l.exec(fmt.Sprint("UPDATE trail_conflicts SET value = ", 3+i)).commit()
	}
	h.land(l.head("curator"))
	h.land(l.head("deputy"))
	h.land(l.on("deputy").exec("UPDATE t SET n = n + 1 WHERE id = 2").commit().head("deputy"))
	h.land(l.on("deputy").exec("UPDATE t SET n = n + 1 WHERE id = 1").commit().head("deputy"))
	h.openReview()
	l.want("SELECT ours, theirs FROM trail_conflicts", "3,4")
	finishWith(l, merge.Theirs)
	l.want("SELECT * FROM t", "1,4,1 / 2,0,1")
}

func TestChildrenWaitWithAParentThatTookAnothersKey(t *testing.T) {
	for _, other := range []string{"other", "same"} {
		l := newLab(t)
		l.exec(`CREATE TABLE sites (id INT PRIMARY KEY, name TEXT, n INT);
			CREATE TABLE samples (id INT PRIMARY KEY, site INT REFERENCES sites ON UPDATE CASCADE);
			INSERT INTO sites VALUES (1, 'same', 0), (3, '` + other + `', 0); INSERT INTO samples VALUES (1, 1)`).commit()
		l.on("ana").exec("UPDATE sites SET n = 5 WHERE id = 1").commit()
		l.on("ben").exec("DELETE FROM sites WHERE id = 3; UPDATE sites SET id = 3 WHERE id = 1").commit()
		if out := checkSplit(l, "ana", "ben"); out.Lands == nil {
			t.Error("the whole backlog waits")
		}
	}
}
