package merge_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/query"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// The tables are tiny, so that branches meet in the same rows.
const reviewBase = `
CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, ring INT UNIQUE, visits COUNTER CHECK (visits < 5));
CREATE TABLE samples (id INTEGER PRIMARY KEY, site INT REFERENCES sites ON DELETE CASCADE, note TEXT, n COUNTER);
CREATE TABLE counts (id INTEGER PRIMARY KEY, species TEXT, n COUNTER, note TEXT);
CREATE VIEW notes AS SELECT id, note FROM counts;
INSERT INTO sites VALUES (1, 'a', 1, 0), (2, 'b', 2, 0);
INSERT INTO samples VALUES (1, 1, 'a', 10), (2, 1, 'b', 20);
INSERT INTO counts VALUES (1, 'a', 10, NULL), (2, 'b', 20, NULL)`

// reviewStatement returns a change to the tables of reviewBase. It may well be refused.
func reviewStatement(random *rand.Rand, definitions bool) string {
	one := func(options ...string) string { return options[random.IntN(len(options))] }
	statement := one(
		"UPDATE sites SET name = $text WHERE id = $old", "UPDATE sites SET ring = $new WHERE id = $old",
		"UPDATE sites SET visits = visits + 3 WHERE id = $old", "DELETE FROM sites WHERE id = $old",
		"INSERT INTO sites VALUES ($new, $text, $new, 1)", "INSERT INTO samples VALUES ($new, $old, $text, 1)",
		"UPDATE samples SET site = $old WHERE id = $old", "UPDATE samples SET n = n + 1 WHERE id = $old",
		"UPDATE samples SET note = $text WHERE id = $old", "DELETE FROM samples WHERE id = $old",
		"UPDATE counts SET n = n + 1 WHERE id = $old", "UPDATE counts SET n = n + 1", "UPDATE counts SET note = $text WHERE id = $old",
		"DELETE FROM counts WHERE id = $old", "INSERT INTO counts (id, species, n) VALUES ($new, $text, 1)")
	if definitions && random.IntN(5) == 0 {
		statement = one(
			"ALTER TABLE counts DROP PRIMARY KEY; ALTER TABLE counts ADD PRIMARY KEY (species)",
			"ALTER TABLE samples DROP note", "DROP TABLE samples", "UPDATE samples SET note = 1; ALTER TABLE samples ALTER COLUMN note TYPE INT",
			"UPDATE counts SET note = 'z'; ALTER TABLE counts ALTER COLUMN note SET NOT NULL", "CREATE UNIQUE INDEX once ON counts (species)",
			"ALTER TABLE sites RENAME name TO title", "DROP VIEW notes", "CREATE VIEW first AS SELECT * FROM notes WHERE id = 1",
			"CREATE TABLE jars (id INTEGER PRIMARY KEY, sample INT REFERENCES samples)")
	}
	return strings.NewReplacer("$old", one("1", "2"), "$new", one("3", "4"), "$text", one("'a'", "'x'", "'y'")).Replace(statement)
}

// workApart commits a few random changes on the shared branch and on each of three laptops.
func workApart(l *lab, random *rand.Rand, statement func(*rand.Rand, bool) string) []string {
	l.exec(reviewBase).commit()
	definitions := random.IntN(2) == 0
	laptops := []string{"ana", "ben", "caz"}
	for _, branch := range append([]string{"shared"}, laptops...) {
		l.on(branch)
		for done := 0; done < 3 || !l.view().Dirty(); done++ {
			if sql := statement(random, definitions); l.try(sql) == nil {
				l.Logf("%s: %s", branch, sql)
			}
		}
		l.commit()
	}
	return laptops
}

func orders(names []string) (all [][]string) {
	if len(names) == 1 {
		return [][]string{names}
	}
	for i, name := range names {
		for _, rest := range orders(slices.Delete(slices.Clone(names), i, i+1)) {
			all = append(all, append([]string{name}, rest...))
		}
	}
	return all
}

// curate takes a side for each branch, in this order, until no conflict row remains, and commits. Each time, the rows
// that went from the tables or came into them must be just those that were reported.
func curate(l *lab, sides map[string]merge.Side, order []string) {
	l.Helper()
	for pass := 0; !l.view().Merge.IsZero(); pass++ {
		if pass == 6 {
			l.Fatalf("these never go: %s", l.rows("SELECT * FROM trail_conflicts"))
		}
		for _, branch := range order {
			before := presentRows(l)
			filter := query.ConflictFilter{Where: fmt.Sprintf("source = '%s'", branch)}
			result, err := l.session.Resolve(l.Context(), query.Resolution{Take: sides[branch].String(), Filter: filter})
			if errors.Is(err, conflict.ErrFinal) || err != nil && (strings.Contains(err.Error(), "has no one base") || strings.Contains(err.Error(), "was edited by hand")) ||
				err == nil && result.Settled == 0 && len(result.Unnamed) > 0 {
				result, err = l.session.Resolve(l.Context(), query.Resolution{Take: "ours", Filter: filter})
			}
			l.ok(err)
			checkReported(l, before, presentRows(l), result.Deleted)
			checkReported(l, presentRows(l), before, result.Revived)
		}
		if err := l.tryCommit(); !errors.Is(err, repo.ErrConflicts) {
			l.ok(err)
		}
	}
	l.audit()
	checkDefinitions(l)
}

// checkDefinitions fails if a view or a foreign key is broken that no branch has broken by itself.
func checkDefinitions(l *lab) {
	l.Helper()
	var excused []string
	for _, branch := range []string{"shared", "ana", "ben", "caz"} {
		excused = append(excused, brokenAt(l, branch)...)
	}
	for _, name := range brokenAt(l, "") {
		if !slices.Contains(excused, name) {
			l.Fatalf("%s is broken in\n%s", name, l.dump())
		}
	}
}

func brokenAt(l *lab, revision string) []string {
	data, err := l.view().DataAt(l.Context(), revision)
	l.ok(err)
	views, err := data.Env.BrokenViews(data.Catalog)
	l.ok(err)
	broken := slices.Clone(views)
	for _, link := range data.Catalog.Links() {
		if link.Broken != nil {
			broken = append(broken, link.Child.Name)
		}
	}
	return broken
}

// resolveAll takes one side for all branches at once, and commits. Ours takes one call. Otherwise a decision that meets
// an earlier one asks again. If the answer is refused until a branch is reviewed by itself, it aborts and reports false.
func resolveAll(l *lab, side merge.Side) bool {
	l.Helper()
	for again := 0; again < 5 && side != merge.Ours && !l.view().Merge.IsZero(); again++ {
		result, err := l.session.Resolve(l.Context(), query.Resolution{Take: side.String()})
		if refusal, ok := errors.AsType[*conflict.Refusal](err); ok {
			result.Refused = append(result.Refused, refusal)
		}
		if slices.ContainsFunc(result.Refused, func(r *conflict.Refusal) bool { return r.Alone != "" }) {
			l.edit(func(w *repo.Work) error { return w.AbortMerge(l.Context()) })
			return false
		}
		if len(result.Refused) == 0 { // finishWith takes the side that a refusal names
			l.ok(err)
		}
	}
	finishWith(l, side)
	return true
}

// presentRows names the rows of the tables whose key no branch changes.
func presentRows(l *lab) (rows []string) {
	for _, name := range []string{"samples", "sites"} {
		if l.view().Data.Catalog.Table(name) != nil {
			rows = append(rows, l.rows(fmt.Sprintf("SELECT '%s [' || id || ']' FROM %[1]s", name))...)
		}
	}
	return rows
}

func checkReported(l *lab, have, lack []string, reported []conflict.RowName) {
	l.Helper()
	want := slices.DeleteFunc(slices.Clone(have), func(row string) bool { return slices.Contains(lack, row) })
	var got []string
	for _, row := range reported {
		if row.Table != "counts" {
			got = append(got, row.Table+" "+string(row.Key))
		}
	}
	if !slices.Equal(got, want) {
		l.Fatalf("reported %q, want %q", got, want)
	}
}

// families lists the tables and views that can affect each other.
var families = [][]string{{"counts", "notes", "first"}, {"sites", "samples", "jars"}}

// A review is what one family ended as, and the conflict rows that it met, in the order of their sources.
type review struct {
	tables string
	met    []question
}

// A question is a conflict row that was settled by taking a side.
type question struct{ source, kind, table, place string }

// reviewInGroups opens each group of branches as one merge, and takes a side throughout. It returns a review for each family.
func reviewInGroups(l *lab, side merge.Side, groups [][]string) (reviews []review) {
	l.fork("curator", "shared")
	for _, group := range groups {
		reviewGroup(l, side, group)
	}
	for _, family := range families {
		names := "('" + strings.Join(family, "', '") + "')"
		lines := l.rows("SELECT sql FROM sqlite_schema WHERE sql IS NOT NULL AND tbl_name IN " + names + " ORDER BY name")
		for _, name := range family {
			if t := l.view().Data.Catalog.Table(name); t != nil {
				lines = append(lines, l.rows(fmt.Sprintf("SELECT * FROM %s ORDER BY 1, %d", name, len(t.Columns)))...)
			}
		}
		r := review{tables: strings.ReplaceAll(strings.Join(lines, "\n"), `"`, "")}
		for _, source := range slices.Concat(groups...) {
			for _, row := range l.rows("SELECT kind, table_name, row_key, column_name FROM trail_resolutions WHERE take <> 'edit' AND source = '" +
				source + "' AND table_name IN " + names) {
				fields := strings.SplitN(row, ",", 3)
				r.met = append(r.met, question{source, fields[0], fields[1], fields[2]})
			}
		}
		reviews = append(reviews, r)
	}
	return reviews
}

// reviewGroup reviews some branches at once. If that is refused, the first goes by itself.
func reviewGroup(l *lab, side merge.Side, group []string) {
	l.merge(group...)
	switch {
	case resolveAll(l, side):
		checkDefinitions(l)
	case len(group) == 1:
		l.Fatalf("%s is not taken by itself either", group[0])
	default:
		reviewGroup(l, side, group[:1])
		reviewGroup(l, side, group[1:])
	}
}

// Whatever the branches did, and whatever their names: a review of all at once ends as reviewing them one at a time does.
func TestRandomReviewsOfManyEqualOneAtATime(t *testing.T) {
	long.Only(t)
	eachSeed(t, func(l *lab, random *rand.Rand) { compareReviews(l, workApart(l, random, reviewStatement)) })
}

func TestRandomReviewsOfManyWithMovesEqualOneAtATime(t *testing.T) {
	long.Only(t)
	statement := func(random *rand.Rand, definitions bool) string {
		if random.IntN(4) > 0 {
			return reviewStatement(random, definitions)
		}
		name := []string{"counts", "samples", "sites"}[random.IntN(3)]
		return fmt.Sprintf("UPDATE %s SET id = %d WHERE id = %d", name, 4+random.IntN(3), 1+random.IntN(2))
	}
	eachSeed(t, func(l *lab, random *rand.Rand) { compareReviews(l, workApart(l, random, statement)) })
}

func compareReviews(l *lab, laptops []string) {
	for _, order := range orders(laptops) {
		for _, side := range []merge.Side{merge.Ours, merge.Theirs} {
			inTurn := reviewInGroups(l, side, slices.Collect(slices.Chunk(order, 1)))
			for i, many := range reviewInGroups(l, side, [][]string{order}) {
				if many.tables != inTurn[i].tables {
					l.Fatalf("taking %s for %s meets %q and gives\n%s\n\nOne at a time it meets %q and gives\n%s",
						side, order, many.met, many.tables, inTurn[i].met, inTurn[i].tables)
				}
			}
		}
	}
}

// checkTold fails if a sample that a branch added is gone, and its author hears nothing of that or of its table.
func checkTold(l *lab, branch string) {
	l.Helper()
	data, err := l.view().DataAt(l.Context(), branch)
	l.ok(err)
	if data.Catalog.Table("samples") == nil {
		return
	}
	var told []string
	for v, err := range conflict.Decisions(l.repo.Graph, l.head(branch), l.head("HEAD"), repo.Self{branch}.Is, remote.ReviewPrefix) {
		l.ok(err)
		if string(v.Get("table_name").Bytes()) == "samples" && (v.Fate == conflict.Deleted || v.Get("row_key").IsNull()) {
			told = append(told, "samples "+string(v.Get("row_key").Bytes()))
		}
	}
	then := lab{TB: l.TB, session: query.NewSession(l.repo, query.Options{At: branch})}
	defer then.session.Close()
	for _, row := range then.rows("SELECT 'samples [' || id || ']' FROM samples WHERE id > 2") {
		if !slices.Contains(presentRows(l), row) && !slices.Contains(told, row) && !slices.Contains(told, "samples ") {
			l.Fatalf("%s is gone, and %s was told only of %q", row, branch, told)
		}
	}
}

// With another side for each branch, and the branches decided in any order, a review still ends with valid tables, and
// nothing goes unannounced.
func TestRandomReviewsWithMixedDecisionsEndValid(t *testing.T) {
	long.Only(t)
	eachSeed(t, func(l *lab, random *rand.Rand) {
		laptops := workApart(l, random, reviewStatement)
		for _, order := range orders(laptops) {
			sides := map[string]merge.Side{}
			for _, branch := range laptops {
				sides[branch] = merge.Side(random.IntN(3))
			}
			l.fork("curator", "shared").merge(laptops...)
			if sql := reviewStatement(random, false); !l.view().Merge.IsZero() && l.try(sql) == nil {
				l.Logf("by hand: %s", sql)
			}
			l.Logf("taking %v in the order %s", sides, order)
			curate(l, sides, order)
			for _, branch := range append([]string{"shared"}, laptops...) {
				checkTold(l, branch)
			}
		}
	})
}

func TestAnswersOfAReviewSurviveCleanupAndAPowerCut(t *testing.T) {
	l := newLab(t).exec(twoRows).commit()
	l.on("ana").exec("UPDATE t SET tally = tally + 1, n = 1").commit()
	l.on("ben").exec("UPDATE t SET tally = tally + 2").commit()
	l.on("ours").exec("DELETE FROM t WHERE id = 1; UPDATE t SET n = 2").commit().merge("ana", "ben")
	l.exec("UPDATE trail_conflicts SET take = 'theirs' WHERE source = 'ben' OR kind = 'cell'; INSERT INTO t VALUES (3, 0, NULL, 0)")
	l.edit(func(w *repo.Work) error { return errors.Join(w.DeleteBranch("ana", true), w.DeleteBranch("ben", true)) })
	_, err := l.repo.Collect(t.Context())
	l.ok(err)
	r, err := repo.Open("/db", repo.Options{FS: l.repo.FS.(*crashfs.FS).PowerCut(1)})
	l.ok(err)
	l = labOn(t, r)
	finishWith(l, merge.Theirs)
	l.want("SELECT id, n, tally FROM t", "1,1,3 / 2,1,3 / 3,0,0")
}

func TestBothPassesOverOtherRowsOfAReview(t *testing.T) {
	l := newLab(t).exec(twoRows).commit()
	l.on("ana").exec("UPDATE t SET id = 11 WHERE id = 1").commit()
	l.on("ben").exec("DELETE FROM t WHERE id = 2").commit()
	l.on("ours").exec("UPDATE t SET n = 1 WHERE id = 2; UPDATE t SET id = 21 WHERE id = 1").commit().merge("ana", "ben")
	result, err := l.session.Resolve(t.Context(), query.Resolution{Take: conflict.TakeBoth})
	l.ok(err)
	if result.Settled != 1 || result.Remaining != 1 {
		t.Fatalf("%+v", result)
	}
	finishWith(l, merge.Theirs)
	l.want("SELECT id FROM t", "11 / 21")
}

func TestAnOrphanIsStillAskedAboutWhenItsTableIsLeftOutOfATurn(t *testing.T) {
	l := newLab(t).exec(reviewBase).commit()
	l.on("shared").exec("DROP TABLE samples").commit()
	l.on("ana").exec("INSERT INTO samples VALUES (4, 1, 'a', 1)").commit()
	l.on("ben").exec("UPDATE samples SET site = 2; DELETE FROM sites WHERE id = 1").commit()
	l.on("caz").exec("DELETE FROM sites WHERE id = 1").commit()
	l.fork("curator", "shared").merge("ana", "ben", "caz")
	curate(l, map[string]merge.Side{"ana": merge.Theirs, "ben": merge.Ours, "caz": merge.Ours}, []string{"ben", "caz", "ana"})
}

func TestACellThatOnlyLaterClashesIsStillDecidedInTurn(t *testing.T) {
	l := newLab(t).exec(reviewBase).commit()
	l.on("shared").exec("UPDATE counts SET n = n + 1; INSERT INTO counts VALUES (4, 'y', 1, NULL)").commit()
	l.on("ana").exec("INSERT INTO counts VALUES (4, 'x', 1, NULL)").commit()
	l.on("ben").exec("DELETE FROM counts WHERE id = 2").commit()
	l.on("caz").exec("UPDATE counts SET n = n + 1; UPDATE counts SET id = 4 WHERE id = 2").commit()
	compareReviews(l, []string{"ana", "ben", "caz"})
}

func TestADecisionStaysWithARowThatALaterTurnMovesBack(t *testing.T) {
	l := newLab(t).exec(reviewBase).commit()
	l.on("shared").exec("INSERT INTO sites VALUES (4, 'a', 4, 1)").commit()
	l.on("ana").exec("INSERT INTO sites VALUES (4, 'a', 4, 1); UPDATE samples SET id = 4 WHERE id = 2").commit()
	l.on("ben").exec("UPDATE sites SET id = 4 WHERE id = 2").commit()
	l.on("caz").exec("UPDATE samples SET site = 2 WHERE id = 2").commit()
	compareReviews(l, []string{"ana", "ben", "caz"})
}

func TestARowThatComesBackGetsAColumnThatALaterTurnBringsBack(t *testing.T) {
	l := newLab(t).exec(reviewBase).commit()
	l.on("shared").exec("ALTER TABLE samples DROP note; UPDATE samples SET site = 2 WHERE id = 2").commit()
	l.on("ana").exec("UPDATE samples SET note = 'y' WHERE id = 1").commit()
	l.on("ben").exec("DELETE FROM samples WHERE id = 2").commit()
	l.on("caz").exec("UPDATE samples SET site = 2 WHERE id = 2").commit()
	compareReviews(l, []string{"ana", "ben", "caz"})
}

func TestARowThatPassesThroughAKeyEndsTheTrailOfTheRowThatWasThere(t *testing.T) {
	l := newLab(t).exec(reviewBase).commit()
	l.on("shared").exec("UPDATE counts SET n = n + 1, id = 5 WHERE id = 1").commit()
	l.on("ana").exec("UPDATE counts SET n = n + 1").commit()
	l.on("ben").exec("UPDATE counts SET n = n + 1, id = 5 WHERE id = 2").commit()
	l.on("caz").exec("UPDATE counts SET id = 5 WHERE id = 2").commit()
	compareReviews(l, []string{"ana", "ben", "caz"})
}

func TestTwoTanglesInOneTableAreReviewedOneAtATime(t *testing.T) {
	l := newLab(t).exec(reviewBase).commit()
	l.on("shared").exec("UPDATE counts SET id = 6 WHERE id = 2").commit()
	l.on("ana").exec("UPDATE counts SET id = 6 WHERE id = 1").commit()
	l.on("ben").exec("UPDATE counts SET id = 6 WHERE id = 1; UPDATE counts SET id = 1 WHERE id = 2").commit()
	l.on("caz").exec("UPDATE sites SET name = 'x'").commit()
	l.fork("curator", "shared").merge("ana", "ben")
	if resolveAll(l, merge.Theirs) {
		t.Fatal("the order of the branches has decided")
	}
	l.want("SELECT id, species FROM counts", "1,a / 6,b")
	reviewGroup(l, merge.Theirs, []string{"ben", "ana", "caz"})
	l.want("SELECT id, species, n FROM counts", "1,b,20 / 6,a,10")
}

func TestABranchMovesARowThatADecisionHadReplaced(t *testing.T) {
	l := newLab(t).exec(reviewBase).commit()
	l.on("shared").exec("INSERT INTO counts VALUES (4, 'y', 1, NULL); UPDATE counts SET id = 6 WHERE id = 2").commit()
	l.on("ana").exec("UPDATE counts SET id = 6 WHERE id = 2").commit()
	l.on("ben").exec("UPDATE counts SET id = 6 WHERE id = 1").commit()
	l.on("caz").exec("UPDATE counts SET id = 4 WHERE id = 2").commit()
	compareReviews(l, []string{"ana", "ben", "caz"})
}

func TestARowThatWasReplacedAndBroughtBackIsThereOnce(t *testing.T) {
	for _, inTheWay := range []string{"", "INSERT INTO counts VALUES (4, 'y', 1, NULL);"} {
		l := newLab(t).exec(reviewBase).commit()
		l.on("shared").exec(inTheWay + "UPDATE counts SET id = 6 WHERE id = 2").commit()
		l.on("ana").exec("UPDATE counts SET id = 6 WHERE id = 2").commit()
		l.on("ben").exec("UPDATE counts SET id = 6 WHERE id = 1").commit()
		l.on("caz").exec("UPDATE counts SET id = 4 WHERE id = 2").commit()
		laptops := []string{"ana", "ben", "caz"}
		for _, order := range orders(laptops) {
			reviewInGroups(l, merge.Theirs, slices.Collect(slices.Chunk(order, 1)))
			l.want("SELECT species FROM counts GROUP BY 1 HAVING count(*) > 1", "")
		}
		compareReviews(l, laptops)
	}
}

func TestAValueThatNoLongerFitsInASwapDoesNotStopALaterTurn(t *testing.T) {
	l := newLab(t).exec(reviewBase).commit()
	l.on("shared").exec("UPDATE samples SET id = 6 WHERE id = 2").commit()
	l.on("ana").exec("UPDATE samples SET id = 6 WHERE id = 1; UPDATE samples SET note = 1; ALTER TABLE samples ALTER COLUMN note TYPE INT").commit()
	l.on("ben").exec("UPDATE counts SET n = n + 1").commit()
	l.on("caz").exec("ALTER TABLE samples DROP note").commit()
	compareReviews(l, []string{"ana", "ben", "caz"})
}

func TestTheKeysOfASwapAskAgainTogether(t *testing.T) {
	l := newLab(t).exec(reviewBase).commit()
	l.on("shared").exec("DELETE FROM counts WHERE id = 2; CREATE UNIQUE INDEX once ON counts (species)").commit()
	l.on("ana").exec("UPDATE counts SET id = 6 WHERE id = 2").commit()
	l.on("ben").exec("UPDATE counts SET id = 5 WHERE id = 2").commit()
	l.on("caz").exec("UPDATE counts SET id = 5 WHERE id = 1").commit()
	compareReviews(l, []string{"ana", "ben", "caz"})
}

func TestAnAnswerThatAgreesWithOursWaitsForAnEarlierBranch(t *testing.T) {
	l := newLab(t).exec(reviewBase).commit()
	for branch, note := range map[string]string{"shared": "a", "ana": "z", "ben": "y", "caz": "z"} {
		l.on(branch).exec("UPDATE counts SET note = '" + note + "' WHERE id = 2").commit()
	}
	compareReviews(l, []string{"ana", "ben", "caz"})
}

func TestAReviewKeepsAnIndexThatAnotherAnswerMends(t *testing.T) {
	const notNull = "UPDATE counts SET note = 'z'; ALTER TABLE counts ALTER COLUMN note SET NOT NULL;"
	const unique = "CREATE UNIQUE INDEX once ON counts (species);"
	l := newLab(t).exec(reviewBase).commit()
	l.on("shared").exec(unique + "INSERT INTO counts VALUES (4, 'x', 1, NULL)").commit()
	l.on("ana").exec("DELETE FROM counts WHERE id = 1; INSERT INTO counts VALUES (4, 'a', 1, NULL)").commit()
	l.on("ben").exec(notNull).commit()
	l.on("caz").exec(notNull + unique + "DELETE FROM counts WHERE id = 1").commit()
	compareReviews(l, []string{"ana", "ben", "caz"})
}
