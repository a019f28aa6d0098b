package merge_test

import (
	"fmt"
	"slices"
	"testing"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/rules"
)

// A twiceHeld is a story in which a host holds Caz's sync, is restored, and holds it again with one more row.
type twiceHeld struct {
	name, work string
	// lost lands after the first hold, restored after the second, and more is what Caz has added to her sync by then.
	lost, restored, more string
	// accepted says that the first hold was reviewed before the restore, and acceptedAfter the second before the first is back.
	accepted, acceptedAfter bool
	// heldAgain says that Caz goes on from her first hold, and that a host which lacks its review holds all of that.
	heldAgain bool
	// asks says that the lost branch clashes with the restored one.
	asks bool
	want string
}

// play returns the host once it has got back its lost branches.
func (s twiceHeld) play(l *lab) *host {
	l.exec(`CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES (1, 10);
		CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO notes VALUES (1, '')`).commit()
	l.on("caz").exec(s.work + "; UPDATE notes SET note = 'caz'").commit()
	hold := func(locked ...string) *host {
		h := l.host("main", false)
		h.rules = rules.Defaults()
		h.rules.Curators = []string{"office@example.org"}
		h.rules.Locked = locked
		h.land(l.head("caz"))
		h.rules = rules.None()
		return h
	}
	then := func(h *host, name, sql string) {
		if sql != "" {
			h.land(h.at(name, h.shared).exec(sql).commit().head(name))
		}
	}
	lost := hold("traps")
	if s.accepted {
		lost.land(lost.reviews[0])
	}
	if s.heldAgain {
		lost.rules = rules.Defaults()
		lost.rules.Curators = []string{"office@example.org"}
		lost.rules.Locked = []string{"traps"}
		lost.land(lost.at("later", lost.reviews[0]).exec("INSERT INTO traps VALUES (9, 9)").commit().head("later"))
	}
	then(lost, "ana", s.lost)
	if s.more != "" {
		l.on("caz").exec(s.more).commit()
	}
	restored := hold("traps", "notes")
	if s.acceptedAfter {
		restored.land(restored.reviews[0])
	}
	then(restored, "ben", s.restored)
	if out := restored.land(lost.shared); out.Waits != nil != s.asks {
		l.Fatalf("the lost branch has %d clashes", out.Clashes)
	}
	restored.reviews = append(restored.reviews, lost.reviews...)
	return restored
}

func TestWorkThatWasHeldTwiceCountsOnce(t *testing.T) {
	const add = "UPDATE traps SET n = n + "
	for _, s := range []twiceHeld{
		{name: "an addition", work: add + "3", want: "1,13"},
		{name: "others add too", work: add + "3", lost: add + "100", restored: add + "1000", want: "1,1113"},
		{name: "the sync has grown", work: add + "3", more: add + "20", want: "1,33"},
		{name: "the first was accepted", work: add + "3", accepted: true, want: "1,13"},
		{name: "it was accepted and added to", work: add + "3", accepted: true, restored: add + "1000", want: "1,1013"},
		{name: "additions that hide the holds", work: add + "3", lost: add + "3", restored: add + "3", want: "1,19"},
		{name: "an addition to the accepted work", work: add + "3", accepted: true, lost: add + "100", want: "1,113"},
		{name: "both were accepted", work: add + "3", more: add + "20", accepted: true, acceptedAfter: true, lost: add + "100", want: "1,133"},
		{name: "a correction", work: "UPDATE traps SET n = 15", want: "1,15"},
		{name: "a new row", work: "INSERT INTO traps VALUES (2, 3)", want: "1,10 / 2,3"},
		{name: "a new row beside another", work: "INSERT INTO traps VALUES (2, 3)", lost: "INSERT INTO traps VALUES (3, 3)", want: "1,10 / 2,3 / 3,3"},
		{name: "a deletion", work: "DELETE FROM traps", want: ""},
		{name: "a new key", work: "UPDATE traps SET id = 2, n = n + 3", want: "2,13"},
	} {
		for _, backward := range []bool{false, true} {
			for _, together := range []bool{false, true} {
				t.Run(fmt.Sprint(s.name, " backward=", backward, " together=", together), func(t *testing.T) {
					h := s.play(newLab(t))
					if backward {
						slices.Reverse(h.reviews)
					}
					h.reviewAll(together)
					h.want("SELECT * FROM traps", s.want)
				})
			}
		}
	}
}

func TestOtherHoldOfAcceptedWorkTakesNothingBack(t *testing.T) {
	const add = "UPDATE traps SET n = n + "
	for _, s := range []twiceHeld{
		{name: "an addition", work: add + "3", want: "1,13"},
		{name: "others add too", work: add + "3", lost: add + "100", restored: add + "1000", want: "1,1113"},
		{name: "one side adds", work: add + "3", lost: add + "100", want: "1,113"},
		{name: "a correction", work: "UPDATE traps SET n = 15", want: "1,15"},
		{name: "a new row", work: "INSERT INTO traps VALUES (2, 3)", want: "1,10 / 2,3"},
		{name: "a deletion", work: "DELETE FROM traps", want: ""},
		{name: "a new key", work: "UPDATE traps SET id = 2", want: "2,10"},
		{name: "a new key and an addition", work: "UPDATE traps SET id = 2, n = n + 3", want: "2,13"},
		{name: "a replaced row", work: "DELETE FROM traps; INSERT INTO traps VALUES (1, 4)", want: "1,4"},
		{name: "a key that is used again", work: "UPDATE traps SET id = 2; INSERT INTO traps VALUES (1, 5)", want: "1,5 / 2,10"},
	} {
		for _, s.accepted = range []bool{false, true} {
			s.acceptedAfter = !s.accepted
			t.Run(fmt.Sprint(s.name, " before the restore=", s.accepted), func(t *testing.T) {
				h := s.play(newLab(t))
				h.at("curator", h.shared)
				h.want("SELECT * FROM traps", s.want)
				h.reviewAll(false)
				h.want("SELECT * FROM traps", s.want)
			})
		}
	}
}

func TestChangeAfterBothHoldsWereAcceptedStands(t *testing.T) {
	const insert = "INSERT INTO traps VALUES (2, 3)"
	for _, s := range []twiceHeld{
		{name: "a new row is deleted", work: insert, restored: "DELETE FROM traps WHERE id = 2", want: "1,10"},
		{name: "a new row is added to", work: insert, restored: "UPDATE traps SET n = n + 5 WHERE id = 2", want: "1,10 / 2,8"},
		{name: "a correction is taken back", work: "UPDATE traps SET n = 15", restored: "UPDATE traps SET n = 10", want: "1,10"},
		{name: "a deleted row is entered again", work: "DELETE FROM traps", restored: "INSERT INTO traps VALUES (1, 10)", want: "1,10"},
		{name: "a new key is taken back", work: "UPDATE traps SET id = 2", restored: "UPDATE traps SET id = 1", want: "1,10"},
	} {
		s.accepted = true
		s.acceptedAfter = true
		for _, side := range []string{"restored", "lost"} {
			t.Run(s.name+" on the side that was "+side, func(t *testing.T) {
				h := s.play(newLab(t))
				h.at("curator", h.shared)
				h.want("SELECT * FROM traps", s.want)
			})
			s.lost, s.restored = s.restored, s.lost
		}
	}
}

func TestWorkThatIsHeldOnceMoreTakesNothingBack(t *testing.T) {
	for _, s := range []twiceHeld{
		{name: "an addition", work: "UPDATE traps SET n = n + 3", want: "1,13"},
		{name: "a correction", work: "UPDATE traps SET n = 15", want: "1,15"},
		{name: "a new row", work: "INSERT INTO traps VALUES (2, 3)", want: "1,10 / 2,3"},
		{name: "a deletion", work: "DELETE FROM traps", want: ""},
		{name: "a new key", work: "UPDATE traps SET id = 2", want: "2,10"},
	} {
		t.Run(s.name, func(t *testing.T) {
			s.heldAgain = true
			s.acceptedAfter = true
			h := s.play(newLab(t))
			h.at("curator", h.shared)
			h.want("SELECT * FROM traps", s.want)
		})
	}
}

func TestCountThatTwoHoldsDontExplainClashes(t *testing.T) {
	const add = "UPDATE traps SET n = n + "
	for _, s := range []twiceHeld{
		{name: "a correction of the accepted work", accepted: true, lost: "UPDATE traps SET n = 7", restored: add + "1"},
		{name: "a correction", lost: "UPDATE traps SET n = 7", restored: add + "1"},
		{name: "equal corrections", lost: "UPDATE traps SET n = 7", restored: "UPDATE traps SET n = 7"},
	} {
		t.Run(s.name, func(t *testing.T) {
			s.work = add + "3"
			s.asks = true
			s.play(newLab(t))
		})
	}
}

// reviewAll merges the review branches, in one merge or in one for each. None may clash.
func (h *host) reviewAll(together bool) {
	size := 1
	if together {
		size = max(1, len(h.reviews))
	}
	h.at("curator", h.shared)
	for some := range slices.Chunk(h.reviews, size) {
		if h.merge(hashesOf(some)...) > 0 {
			h.Errorf("the review clashes: %s", h.rows("SELECT * FROM trail_conflicts"))
			finishWith(h.lab, merge.Theirs)
		}
	}
}

func hashesOf(commits []*history.Commit) (hashes []string) {
	for _, c := range commits {
		hashes = append(hashes, c.Hash.String())
	}
	return hashes
}
