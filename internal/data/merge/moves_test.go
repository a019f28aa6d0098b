package merge_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/repo"
)

// Every row has a tag that never changes, so the test knows which row is which without looking at keys. A count also
// has its species' tag, and every value that is written starts with its row's tag.
const taggedBase = `
CREATE TABLE species (tag INT, code TEXT PRIMARY KEY, v TEXT);
CREATE TABLE counts (tag INT, plot INT, v TEXT, n COUNTER, species INT, code TEXT REFERENCES species ON UPDATE CASCADE, PRIMARY KEY (plot, code));
CREATE TABLE log (tag INT, v TEXT, w TEXT);
INSERT INTO species VALUES (1, 'a', '1'), (2, 'b', '2'), (3, 'c', '3');
INSERT INTO counts VALUES (11, 1, '11', 0, 1, 'a'), (12, 1, '12', 0, 2, 'b'), (13, 2, '13', 0, 1, 'a'), (14, 3, '14', 0, 3, 'c');
INSERT INTO log VALUES (21, '21', '21'), (22, '22', '22'), (23, '23', '23')`

// A mover plays random histories in which rows move and tables are rebuilt.
type mover struct {
	*lab
	random *rand.Rand
	serial int
	// rebuilt is set once a table has been. Its changed rows were then made by a query, so that any row may be in a tangle.
	rebuilt bool
	// reset has, for each restore, the tags of the rows whose additions it took back.
	reset map[*history.Commit][]string
	// untangled has, for each merge, the tags of the rows in the tangles that it settled.
	untangled map[*history.Commit][]string
	// states has the rows of each commit that was looked at.
	states map[*history.Commit]tagged
}

// tagged has each row's values by its tag, in the order of the columns above.
type tagged map[string][]string

func TestRandomMovesKeepEachRowOnce(t *testing.T) { eachSeed(t, playMoves) }

// In the first history a tangle's answer reaches a laptop in the middle of a batch. In the last a laptop deletes a
// child of a tangle's row before it hears of the answer. In the others a restore takes an addition back.
func TestChosenMovesKeepEachRowOnce(t *testing.T) {
	for _, seed := range []uint64{1302, 1344, 1354, 1382, 1479} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			long.Sample(t)
			t.Parallel()
			playMoves(newLab(t), rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func playMoves(l *lab, random *rand.Rand) {
	m := &mover{lab: l, random: random, serial: 100, states: map[*history.Commit]tagged{}, reset: map[*history.Commit][]string{}}
	m.untangled = map[*history.Commit][]string{}
	l.exec(taggedBase).commit()
	laptops := []string{"ana", "ben", "caz"}
	for range 4 {
		for _, laptop := range laptops {
			m.work(laptop)
		}
		random.Shuffle(len(laptops), func(i, j int) { laptops[i], laptops[j] = laptops[j], laptops[i] })
		m.land(laptops)
		l.fork("mark", laptops[0])
		m.pull(laptops[0], laptops[1])
		m.pull(laptops[1+random.IntN(2)], []string{"mark", laptops[0]}[random.IntN(2)])
	}
}

// names returns what a table and its column v are called by now.
func (m *mover) names(first string) (name, v string) {
	catalog := m.view().Data.Catalog
	for _, name := range []string{first, first + "2"} {
		if l := catalog.Table(name); l != nil {
			return name, map[bool]string{true: "v", false: "value"}[l.Position("v") >= 0]
		}
	}
	m.Fatalf("%s is gone:\n%s", first, m.dump())
	return "", ""
}

func (m *mover) anyTag(name string) string {
	tags := append(m.rows("SELECT tag FROM "+name+" ORDER BY tag"), "0")
	return tags[m.random.IntN(max(1, len(tags)-1))]
}

func (m *mover) statement() string {
	counts, countsV := m.names("counts")
	log, logV := m.names("log")
	m.serial++
	choices := []string{
		"UPDATE species SET code = 'c$new' WHERE tag = $species",
		"CREATE TABLE was AS SELECT tag, code FROM species; UPDATE species SET code = '?' WHERE tag = $species;" +
			"UPDATE species SET code = (SELECT code FROM was WHERE tag = $species) WHERE tag = $other;" +
			"UPDATE species SET code = (SELECT code FROM was WHERE tag = $other) WHERE tag = $species; DROP TABLE was",
		"UPDATE species SET v = tag || '.$new' WHERE tag = $species",
		"UPDATE $counts SET plot = $new WHERE tag = $count",
		"UPDATE $counts SET plot = $new, n = n + 1, $cv = tag || '.$new' WHERE tag = $count",
		"UPDATE $counts SET n = n + $new WHERE tag = $count",
		"UPDATE $counts SET $cv = NULL WHERE tag = $count",
		"INSERT INTO $counts VALUES ($new, $new, '$new', 0, $species, (SELECT code FROM species WHERE tag = $species))",
		"INSERT INTO $counts VALUES ($new, $new, '$new', 0, $other, (SELECT code FROM species WHERE tag = $other))",
		"DELETE FROM $counts WHERE tag = $count",
		"UPDATE $log SET $lv = tag || '.$new' WHERE tag = $entry",
		"INSERT INTO $log VALUES ($new, '$new', '$new')",
		"DELETE FROM $log WHERE tag = $entry",
		"CREATE TABLE x (tag INT, plot INT, $cv TEXT, n COUNTER, species INT, code TEXT REFERENCES species ON UPDATE CASCADE, PRIMARY KEY (plot, code));" +
			"INSERT INTO x SELECT * FROM $counts; DROP TABLE $counts; ALTER TABLE x RENAME TO $counts; UPDATE $counts SET plot = $new WHERE tag = $count",
		"CREATE TABLE x (tag INT, $lv TEXT, w TEXT); INSERT INTO x SELECT * FROM $log ORDER BY tag DESC; DROP TABLE $log; ALTER TABLE x RENAME TO $log;" +
			"UPDATE $log SET $lv = tag || '.$new', w = tag || '.$new' WHERE tag = $entry",
		renaming(counts, countsV) + renaming(log, logV) + "SELECT 1",
	}
	return strings.NewReplacer("$new", strconv.Itoa(m.serial), "$species", m.anyTag("species"), "$other", m.anyTag("species"),
		"$counts", counts, "$count", m.anyTag(counts), "$cv", countsV, "$log", log, "$entry", m.anyTag(log), "$lv", logV,
	).Replace(choices[m.random.IntN(len(choices))])
}

// renaming returns the statements that give a table and its column v their second names, unless they have those.
func renaming(name, v string) string {
	if v != "v" {
		return ""
	}
	return fmt.Sprintf("ALTER TABLE %s RENAME v TO value; ALTER TABLE %[1]s RENAME TO %[1]s2;", name)
}

// work makes a few commits, and may take the last one back.
func (m *mover) work(laptop string) {
	m.on(laptop)
	for range m.random.IntN(3) {
		before := m.view().Head
		was := m.state()
		for range 1 + m.random.IntN(2) {
			sql := m.statement()
			m.Logf("%s: %s", laptop, sql)
			m.exec(sql)
			m.rebuilt = m.rebuilt || strings.HasPrefix(sql, "CREATE TABLE x")
		}
		err := m.tryCommit()
		if errors.Is(err, repo.ErrNothingToCommit) {
			continue
		}
		m.ok(err)
		m.Logf("%s commits", laptop)
		switch m.random.IntN(8) {
		case 0:
			m.Logf("%s reverts", laptop)
			_, err := m.revert(laptop, 0)
			m.ok(err)
		case 1:
			m.Logf("%s restores", laptop)
			added := recounted(was, m.state())
			m.edit(func(w *repo.Work) error { return w.Restore(m.Context(), before) })
			m.commit()
			m.reset[m.view().Head] = added
		}
	}
}

// counter is the position of n in a row of counts.
const counter = 3

// recounted returns the tags of the rows whose counts differ between two states.
func recounted(was, now tagged) (tags []string) {
	for tag, row := range was {
		if len(row) > counter && now[tag] != nil && now[tag][counter] != row[counter] {
			tags = append(tags, tag)
		}
	}
	return tags
}

// resetClashes returns the rows whose counts one side added to and then set, while the other changed those counts too, or
// deleted those rows. A side that has added to a count has changed it, whatever number it ends on.
func (m *mover) resetClashes(base *history.Commit, sides ...*history.Commit) (clashes []string) {
	var reset [2][]string
	for n, side := range sides {
		reset[n] = m.notedSince(m.reset, base, side)
	}
	for n, side := range sides {
		for _, tag := range reset[n] {
			was, other := m.stateAt(base)[tag], m.stateAt(sides[1-n])[tag]
			if was != nil && m.stateAt(side)[tag] != nil && (other == nil || other[counter] != was[counter] || slices.Contains(reset[1-n], tag)) {
				clashes = append(clashes, tag)
			}
		}
	}
	return clashes
}

// notedSince returns the tags that are noted for the commits which some heads have, and a base lacks.
func (m *mover) notedSince(notes map[*history.Commit][]string, base *history.Commit, heads ...*history.Commit) (all []string) {
	commits, err := m.repo.Graph.Ancestry(base).Missing(heads...)
	m.ok(err)
	for noted, tags := range notes {
		if slices.ContainsFunc(commits, func(c *history.Commit) bool { return c.Hash == noted.Hash }) {
			all = append(all, tags...)
		}
	}
	return all
}

// tangledTags ends a query in which atom is each tag that an open tangle shows.
const tangledTags = " FROM trail_conflicts, json_tree('[' || ours || ',' || theirs || ']') WHERE kind = 'tangle' AND key = 'tag'"

// tanglesWith counts the open tangles that show any of some rows.
func (m *mover) tanglesWith(tags []string) int {
	return len(m.rows("SELECT DISTINCT table_name, row_key" + tangledTags + " AND atom IN (" + strings.Join(tags, ",") + ")"))
}

// state returns the working set's rows, and checks what holds for them in any history.
func (m *mover) state() tagged {
	m.Helper()
	rows := tagged{}
	counts, _ := m.names("counts")
	log, _ := m.names("log")
	for _, name := range []string{"species", counts, log} {
		for _, row := range m.rows("SELECT * FROM " + name) {
			values := strings.Split(row, ",")
			if rows[values[0]] != nil {
				m.Fatalf("row %s is there twice:\n%s", values[0], m.dump())
			}
			rows[values[0]] = values
			if owner, _, _ := strings.Cut(values[2], "."); owner != values[0] && owner != "-" {
				m.Fatalf("row %s has a value of row %s:\n%s", values[0], owner, m.dump())
			}
		}
	}
	m.want("SELECT c.tag FROM "+counts+" c LEFT JOIN species s USING (code) WHERE s.tag IS NOT c.species", "")
	return rows
}

func (m *mover) stateAt(c *history.Commit) tagged {
	if m.states[c] == nil {
		m.fork("reader", c.Hash.String())
		m.states[c] = m.state()
	}
	return m.states[c]
}

// expect merges three states by their tags. It returns the tags of the rows that clash.
func expect(base, ours, theirs tagged) (merged tagged, clashes []string) {
	merged = maps.Clone(ours)
	for tag, b := range base {
		b = withoutCode(b)
		o, t := withoutCode(ours[tag]), withoutCode(theirs[tag])
		switch {
		case slices.Equal(t, b):
		case slices.Equal(o, b) && t != nil:
			merged[tag] = t
		case slices.Equal(o, b) || o == nil && t == nil:
			delete(merged, tag)
		case o == nil || t == nil || rowKey(o) != rowKey(t):
			clashes = append(clashes, tag)
		default:
			merged[tag] = slices.Clone(o)
			for i := range b {
				if i == counter {
					merged[tag][i] = strconv.Itoa(number(o[i]) + number(t[i]) - number(b[i]))
				} else if o[i] == b[i] {
					merged[tag][i] = t[i]
				} else if t[i] != b[i] && t[i] != o[i] {
					clashes = append(clashes, tag)
				}
			}
		}
	}
	for tag, t := range theirs {
		if base[tag] != nil {
			continue
		}
		merged[tag] = t
		if ours[tag] != nil && !slices.Equal(withoutCode(ours[tag]), withoutCode(t)) { // each side brought it back
			clashes = append(clashes, tag)
		}
	}
	return merged, clashes
}

// withoutCode leaves out a count's code. That is whatever its species has, which state checks.
func withoutCode(row []string) []string { return row[:min(5, len(row))] }

// rowKey returns the plot of a count, or the key of a species. The log has none, and its second column starts with the tag.
func rowKey(row []string) string {
	switch {
	case len(row) > 3:
		return row[1]
	case strings.HasPrefix(row[1], row[0]):
		return ""
	default:
		return row[1]
	}
}

func number(text string) int {
	n, _ := strconv.Atoi(text)
	return n
}

// pull merges, takes one side throughout, and checks the result against a merge by tags if there is one base.
func (m *mover) pull(laptop, other string) {
	ours := m.head(laptop)
	theirs := m.head(other)
	bases, err := m.repo.Graph.Ancestry(ours).Bases(theirs)
	m.ok(err)
	want, clashes := expect(m.stateAt(bases[0]), m.stateAt(ours), m.stateAt(theirs))
	clashes = append(clashes, m.resetClashes(bases[0], ours, theirs)...)
	side := []merge.Side{merge.Ours, merge.Theirs}[m.random.IntN(2)]
	conflicts := m.on(laptop).merge(other)
	m.Logf("%s merges %s from %d bases, and takes %s in %s", laptop, other, len(bases), side, m.rows("SELECT kind, table_name, row_key, base, ours, theirs FROM trail_conflicts"))
	shown := m.rows("SELECT ifnull(ours, theirs) ->> 'tag' FROM trail_conflicts WHERE kind = 'delete'")
	tangled := m.rows("SELECT atom" + tangledTags)
	shown = append(shown, tangled...)
	askedAgain := m.tanglesWith(m.notedSince(m.untangled, bases[0], ours, theirs)) // the other side had not heard of the answer
	if m.rebuilt {
		askedAgain = m.tanglesWith(tangled)
	}
	finishWith(m.lab, side)
	if len(tangled) > 0 {
		m.untangled[m.view().Head] = tangled
	}
	got := m.state()
	for tag := range m.stateAt(ours) {
		if m.stateAt(theirs)[tag] != nil && got[tag] == nil {
			m.Fatalf("both sides have row %s, and the merge lost it", tag)
		}
	}
	if len(bases) > 1 {
		return
	}
	if conflicts == 0 && len(clashes) > 0 || conflicts > askedAgain && len(clashes) == 0 {
		m.Fatalf("there were %d conflict rows, and rows %s clash", conflicts, clashes)
	}
	for _, tag := range append(clashes, shown...) {
		delete(got, tag)
		delete(want, tag)
	}
	if !maps.EqualFunc(got, want, func(a, b []string) bool { return slices.Equal(withoutCode(a), withoutCode(b)) }) {
		m.Fatalf("\n got %v\nwant %v", got, want)
	}
}

// land merges the laptops as a lander does, which must give what one merge after another gives.
func (m *mover) land(laptops []string) {
	m.Logf("landing %s", laptops)
	merger, err := merge.Start(m.Context(), m.repo.Graph, m.head(laptops[0]))
	m.ok(err)
	m.fork("turns", laptops[0])
	for _, laptop := range laptops[1:] {
		clashes, err := merger.TryAdd(m.Context(), m.head(laptop))
		m.ok(err)
		if conflicts := m.merge(laptop); (conflicts > 0) != (clashes > 0) {
			m.Fatalf("%s has %d clashes with the lander, and %d in turn", laptop, clashes, conflicts)
		}
		if clashes > 0 {
			m.edit(func(w *repo.Work) error { return w.AbortMerge(m.Context()) })
		}
	}
	inTurn := fmt.Sprint(m.state())
	result, err := merger.Result(m.Context())
	m.ok(err)
	m.edit(func(w *repo.Work) error {
		w.Data = result.Data
		return nil
	})
	if atOnce := fmt.Sprint(m.state()); atOnce != inTurn {
		m.Fatalf("\nat once %s\nin turn %s", atOnce, inTurn)
	}
}
