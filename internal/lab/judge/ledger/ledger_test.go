package ledger

import (
	"strings"
	"testing"
)

var (
	note    = Place{"t", "1", "note"}
	other   = Place{"t", "1", "other"}
	count   = Place{"t", "1", "n"}
	far     = Place{"t", "2", "note"}
	species = Place{Table: "species", Row: "new"}
	block   = Place{Table: "stock", Row: "block"}
	fresh   = Place{Table: "stock", Row: "new"}

	laptopsKey = Place{Table: Keys, Row: "key"}
)

// A tale builds a graph whose commits have names for hashes. It starts at "base".
type tale struct {
	*Ledger
	t *testing.T
}

func newTale(t *testing.T) tale {
	s := tale{New(Rules{Locked: "species", MostRows: 5, NewRows: Must}), t}
	s.Add("base", Commit{})
	return s
}

type writes = map[Place]Write

func (s tale) work(name, parent string, ws writes) {
	for p, w := range ws {
		if w.Kind != Adds {
			w.Saw = s.ValuesAt(parent)[p]
			ws[p] = w
		}
	}
	s.Add(name, Commit{Parents: []string{parent}, Deed: Deed{Writes: ws}})
}

// set has a commit give some cells its own name.
func (s tale) set(name, parent string, places ...Place) {
	ws := writes{}
	for _, p := range places {
		ws[p] = Write{Value: name}
	}
	s.work(name, parent, ws)
}

func (s tale) add(name, parent, n string) {
	s.work(name, parent, writes{count: {Kind: Adds, Value: n}})
}

func (s tale) typeIn(name, parent, n string) {
	s.work(name, parent, writes{count: {Kind: Types, Value: n}})
}

func (s tale) join(name string, parents ...string) { s.Add(name, Commit{Parents: parents}) }

// review has a curator give one answer at each of some places.
func (s tale) review(name, ours, theirs string, take Take, places ...Place) {
	deed := Deed{Curator: true, Reviews: true}
	for _, p := range places {
		deed.Answers = append(deed.Answers, Answer{Source: theirs, Place: p, Take: take, Value: name})
	}
	s.Add(name, Commit{Parents: []string{ours, theirs}, Deed: deed})
}

func (s tale) reject(name, ours, theirs string) {
	s.Add(name, Commit{Parents: []string{ours, theirs}, Deed: Deed{Curator: true, Rejects: true}})
}

// split puts some places of a tip back as shared's base has them, and lands that as name. "H tip" and "R tip" are its commits.
func (s tale) split(name, shared, tip string, places ...Place) {
	shows := s.ValuesAt(tip)
	base := s.history(shared).and(s.history(tip))
	for _, p := range places {
		shows[p] = s.stories[p].at(base).value()
	}
	s.Add("H "+tip, Commit{Parents: []string{tip}, Holds: &Hold{Onto: []string{shared}, Shows: shows}})
	s.Add("R "+tip, Commit{Parents: []string{"H " + tip}, WritesAgain: true})
	s.join(name, shared, "H "+tip)
}

// clash lands Ann's note and holds Bob's, as "main".
func (s tale) clash(bobs ...Place) {
	s.set("ann", "base", note)
	s.set("bob", "base", append(bobs, note)...)
	s.split("main", "ann", "bob", append(bobs, note)...)
}

// breach has Cy add a species, delete a block and add to the stock. All three are held, as "main".
func (s tale) breach() {
	s.work("cy", "base", writes{species: {Value: "cy"}, block: {Value: "gone", Deletes: 6}, fresh: {Value: "cy"}})
	s.split("main", "base", "cy", species, block, fresh)
}

// opposite has a count meet again after two curators took opposite sides of it, where Ann had added 2 and Bob some other amount.
func (s tale) opposite(bobs string) {
	s.add("start", "base", "7")
	s.add("ann", "start", "2")
	s.add("bob", "start", bobs)
	s.reject("without ann", "bob", "ann")
	s.reject("without bob", "ann", "bob")
	s.join("all", "ann", "bob")
	s.review("ines", "all", "without ann", Theirs, count)
	s.review("tom", "all", "without bob", Theirs, count)
	s.add("later", "ines", "5")
}

// undone has a curator accept Cy's species into "main", while another turns it down. Eve, who is no curator, sides with that.
func (s tale) undone() {
	s.set("cy", "base", species)
	s.review("main", "base", "cy", Theirs, Place{Table: "species"})
	s.reject("tom", "base", "cy")
	s.Add("eve", Commit{Parents: []string{"main", "tom"}, Deed: Deed{Answers: []Answer{{Source: "tom", Place: species, Take: Theirs}}}})
}

// builtOn has Ed add to the stock on top of Cy's deletion, which "main" has turned down.
func (s tale) builtOn(deletes int) {
	s.work("cy", "base", writes{block: {Value: "gone", Deletes: deletes}})
	s.reject("main", "base", "cy")
	s.set("ed", "cy", fresh)
}

// mergedOnSide has a curator merge Cy's new species into "north".
func (s tale) mergedOnSide() {
	s.set("cy", "base", species)
	s.set("side", "base", far)
	s.Add("north", Commit{Parents: []string{"side", "cy"}, Deed: Deed{Curator: true, OnSide: true}})
}

// revoked has "north" get a curator's revocation by this merge, and a curator be asked about it.
func (s tale) revoked(merge Deed) {
	s.Add("revoke", Commit{Parents: []string{"base"}, Deed: Deed{Curator: true, Revokes: true}})
	s.set("bob", "base", far)
	s.Add("north", Commit{Parents: []string{"bob", "revoke"}, Deed: merge})
	s.review("done", "base", "north", Theirs, Place{Table: Keys})
}

func (s tale) wantValues(commit string, want Values) {
	s.t.Helper()
	if wrong := s.ValuesAt(commit).Differences(want); wrong != "" {
		s.t.Errorf("at %s, %s", commit, wrong)
	}
}

func (s tale) wantClash(ours, theirs string, p Place, want Clash) {
	s.t.Helper()
	for _, got := range []Clash{s.Clashes(ours, theirs, true)[p], s.Clashes(theirs, ours, true)[p]} {
		if got != want {
			s.t.Errorf("%s and %s clash at %v by %d, not %d", ours, theirs, p, got, want)
		}
	}
}

var (
	survey = Branch{Guarded: true, Splits: true}
	stick  = Branch{}
)

func (s tale) wantWhole(tip string, b Branch, shared string, want bool) {
	s.t.Helper()
	if got := s.MayWaitWhole(tip, b, shared, shared); got != want {
		s.t.Errorf("%s may wait whole on %+v at %s: %v", tip, b, shared, got)
	}
}

var trueTales = map[string]func(tale){
	"a rule holds a member's answer about a laptop's key": func(s tale) {
		s.set("ann", "base", note)
		s.set("bob", "base", far)
		s.Add("cy", Commit{Parents: []string{"ann", "bob"}, Deed: Deed{Answers: []Answer{{Source: "bob", Place: laptopsKey, Take: Ours}}}})
		s.review("done", "base", "cy", Theirs, Place{Table: Keys})
	},
	"a clash holds its row, and the rest lands": func(s tale) {
		s.set("ann", "base", note)
		s.work("bob", "base", writes{note: {Value: "bob"}, far: {Value: "bob"}, count: {Kind: Adds, Value: "5"}})
		s.wantWhole("bob", survey, "ann", false)
		s.wantWhole("bob", stick, "ann", true)
		s.split("main", "ann", "bob", note, count)
		s.wantValues("main", Values{note: "ann", far: "bob"})
		s.wantClash("main", "R bob", count, Never)
		s.review("done", "main", "R bob", Ours, note)
		s.wantValues("done", Values{note: "ann", far: "bob", count: "5"})
	},
	"curators who decide alike don't clash": func(s tale) {
		s.clash()
		s.review("ines", "main", "R bob", Theirs, note)
		s.review("tom", "main", "R bob", Theirs, note)
		s.wantClash("ines", "tom", note, Never)
		s.wantWhole("tom", survey, "ines", false)
	},
	"curators who differ clash, the second waits whole, and a third decides": func(s tale) {
		s.clash()
		s.review("ines", "main", "R bob", Theirs, note)
		s.review("tom", "main", "R bob", Ours, note)
		s.wantClash("ines", "tom", note, Must)
		s.wantWhole("tom", survey, "ines", true)
		s.review("office", "ines", "tom", Theirs, note)
		s.wantValues("office", Values{note: "ann"})
		s.CheckKept("ines", "office")
	},
	"an edit on top of a decision doesn't hide another's": func(s tale) {
		s.clash()
		s.review("ines", "main", "R bob", Ours, note)
		s.set("eve", "ines", note)
		s.review("tom", "main", "R bob", Theirs, note)
		s.wantClash("eve", "tom", note, Must)
	},
	"an edit of the value that a decision kept may clash with it": func(s tale) {
		s.clash()
		s.review("ines", "main", "R bob", Ours, note)
		s.set("eve", "main", note)
		s.wantClash("ines", "eve", note, May)
		s.join("both", "ines", "eve")
		s.wantValues("both", Values{note: "eve"})
	},
	"additions add, also beside a typed value that is held or was turned down": func(s tale) {
		s.add("three", "base", "3")
		s.typeIn("typed", "base", "100")
		s.add("four", "base", "4")
		s.wantClash("three", "typed", count, Must)
		s.split("main", "three", "typed", count)
		s.wantClash("main", "four", count, Never)
		s.review("kept", "main", "R typed", Ours, count)
		s.wantClash("kept", "four", count, Never)
		s.join("all", "kept", "four")
		s.wantValues("all", Values{count: "7"})
	},
	"add keeps both, and the typed value still clashes with the next addition": func(s tale) {
		s.add("three", "base", "3")
		s.typeIn("typed", "base", "100")
		s.add("four", "base", "4")
		s.review("sum", "three", "typed", Add, count)
		s.wantValues("sum", Values{count: "103"})
		s.wantClash("sum", "four", count, Must)
	},
	"two typed counts clash, even when equal": func(s tale) {
		s.typeIn("one", "base", "15")
		s.typeIn("two", "base", "15")
		s.wantClash("one", "two", count, Must)
	},
	"a curator turns down a mass delete, and keeps the locked table's row": func(s tale) {
		s.breach()
		s.wantValues("main", Values{})
		answers := []Answer{{Source: "R cy", Place: Place{Table: "stock"}, Take: Ours}, {Source: "R cy", Place: Place{Table: "species"}, Take: Theirs}}
		s.Add("done", Commit{Parents: []string{"main", "R cy"}, Deed: Deed{Curator: true, Reviews: true, Answers: answers}})
		s.wantValues("done", Values{species: "cy"})
		s.CheckGuarded("main", "base", "done")
		s.CheckKept("main", "done")
	},
	"curators who take opposite sides of a count agree, if both show one number": func(s tale) {
		s.opposite("2")
		s.wantClash("later", "tom", count, May)
		s.join("one way", "later", "tom")
		s.join("the other", "tom", "later")
		s.wantValues("one way", Values{count: "14"})
		s.wantValues("the other", Values{count: "14"})
	},
	"an answer for a count that is asked about again leaves out what its side had turned down": func(s tale) {
		s.add("ann", "base", "3")
		s.typeIn("bob", "base", "100")
		s.split("held", "ann", "bob", count)
		s.typeIn("cy", "held", "200")
		s.review("ines", "held", "R bob", Theirs, count)
		s.review("tom", "cy", "R bob", Ours, count)
		s.typeIn("main", "held", "300")
		answers := []Answer{{Source: "ines", Place: count, Take: Theirs, Theirs: "100"}, {Source: "tom", Place: count, Take: Theirs, Theirs: "200"}}
		s.Add("office", Commit{Parents: []string{"main", "ines", "tom"}, Deed: Deed{Curator: true, Reviews: true, Answers: answers}})
		s.wantValues("office", Values{count: "200"})
	},
	"a curator takes a locked row from main, as a member has done too": func(s tale) {
		s.undone()
		s.review("office", "main", "tom", Theirs, species)
		s.join("landed", "office", "eve")
		s.CheckGuarded("main", "main", "landed")
	},
	"new rows may wait beside a mass delete that main has turned down": func(s tale) {
		s.builtOn(6)
		answers := []Answer{{Source: "ed", Place: Place{Table: "stock"}, Take: Ours}, {Source: "ed", Place: block, Take: Theirs}}
		s.Add("done", Commit{Parents: []string{"main", "ed"}, Deed: Deed{Curator: true, Reviews: true, Answers: answers}})
		s.wantValues("done", Values{block: "gone"})
	},
	"new rows go on waiting once their mass delete is turned down": func(s tale) {
		s.work("cy", "base", writes{block: {Value: "gone", Deletes: 6}})
		s.set("more", "cy", fresh)
		s.split("main", "base", "more", block, fresh)
		s.reject("office", "base", "cy")
		s.join("both", "office", "R more")
		s.split("landed", "main", "both", fresh)
		s.review("done", "landed", "R both", Theirs, Place{Table: "stock"})
		s.wantValues("done", Values{fresh: "more"})
	},
	"a curator is asked about what another has merged into a side branch": func(s tale) {
		s.mergedOnSide()
		s.review("done", "base", "north", Theirs, Place{Table: "species"})
		s.CheckGuarded("main", "base", "done")
	},
	"a revocation that a member merges by name counts as hers": func(s tale) { s.revoked(Deed{Adopts: true}) },
	"a carrier applies no rule": func(s tale) {
		s.set("cy", "base", species)
		s.wantWhole("cy", stick, "base", false)
		s.wantWhole("cy", Branch{Guarded: true}, "base", true)
	},
	"an answer may take from main what lab rejected": func(s tale) {
		s.set("ann", "base", note)
		s.reject("lab", "base", "ann")
		s.wantClash("ann", "lab", note, May)
		s.review("asked", "ann", "lab", Theirs, note)
		s.CheckKept("ann", "asked")
		s.wantValues("asked", Values{})
	},
}

func TestTrueTalesHaveNoFault(t *testing.T) {
	for name, tell := range trueTales {
		t.Run(name, func(t *testing.T) {
			s := newTale(t)
			tell(s)
			if len(s.Faults) > 0 {
				t.Error(s.Faults)
			}
		})
	}
}

var wrongTales = []struct {
	name, fault string
	tell        func(tale)
}{
	{"a rule holds a curator's answer about a laptop's key", "holds nothing of trail_keys", func(s tale) {
		s.set("ann", "base", note)
		s.set("bob", "base", far)
		s.review("ines", "ann", "bob", Ours, laptopsKey)
		s.review("done", "base", "ines", Theirs, Place{Table: Keys})
	}},
	{"two writes merge cleanly", "picked a side", func(s tale) {
		s.set("ann", "base", note)
		s.set("bob", "base", note)
		s.join("main", "ann", "bob")
	}},
	{"keep ours loses to take theirs", "picked a side", func(s tale) {
		s.clash()
		s.review("ines", "main", "R bob", Ours, note)
		s.review("tom", "main", "R bob", Theirs, note)
		s.join("landed", "ines", "tom")
	}},
	{"keep ours loses to a value", "picked a side", func(s tale) {
		s.clash()
		s.review("ines", "main", "R bob", Ours, note)
		s.review("tom", "main", "R bob", Value, note)
		s.join("landed", "ines", "tom")
	}},
	{"keep ours loses to the decision of another clash", "picked a side", func(s tale) {
		s.clash()
		s.set("cy", "base", note)
		s.review("ines", "main", "R bob", Ours, note)
		s.review("tom", "main", "cy", Theirs, note)
		s.join("landed", "ines", "tom")
	}},
	{"a decision made on a side branch is overruled", "picked a side", func(s tale) {
		s.clash()
		s.review("ines", "ann", "bob", Ours, note)
		s.review("tom", "main", "R bob", Theirs, note)
		s.join("landed", "main", "ines", "tom")
	}},
	{"a rejection and a decision for the same row merge cleanly", "picked a side", func(s tale) {
		s.clash()
		s.reject("office", "main", "R bob")
		s.review("dev", "main", "R bob", Theirs, note)
		s.join("landed", "office", "dev")
	}},
	{"one accepts what another rejects", "picked a side", func(s tale) {
		s.breach()
		s.reject("office", "main", "R cy")
		s.Add("dev", Commit{Parents: []string{"main", "R cy"}, Deed: Deed{Curator: true, Reviews: true, Accepts: true}})
		s.join("landed", "office", "dev")
	}},
	{"add and keep ours merge cleanly", "picked a side", func(s tale) {
		s.add("three", "base", "3")
		s.typeIn("typed", "base", "100")
		s.review("ines", "three", "typed", Add, count)
		s.review("tom", "three", "typed", Ours, count)
		s.join("landed", "ines", "tom")
	}},
	{"opposite sides of a count merge cleanly, though they show two numbers", "picked a side", func(s tale) {
		s.opposite("3")
		s.join("landed", "later", "tom")
	}},
	{"a member's answer takes a locked row from main", "no curator saw", func(s tale) {
		s.undone()
		s.CheckGuarded("main", "main", "eve")
	}},
	{"a member's answer takes a locked row from main, which a curator has kept in the end", "no curator saw", func(s tale) {
		s.undone()
		s.review("office", "main", "tom", Theirs, species)
		s.review("ines", "main", "tom", Ours, species)
		s.review("kept", "office", "ines", Theirs, species)
		s.Add("landed", Commit{Parents: []string{"kept", "eve"}, Deed: Deed{Answers: []Answer{{Source: "eve", Place: species, Take: Theirs}}}})
		s.CheckGuarded("main", "main", "landed")
	}},
	{"new rows wait beside a small deletion that main has turned down", "holds nothing of stock", func(s tale) {
		s.builtOn(5)
		s.review("done", "main", "ed", Ours, Place{Table: "stock"})
	}},
	{"a rule is asked about for a row that only clashed", "holds nothing of t", func(s tale) {
		s.clash()
		s.review("done", "main", "R bob", Theirs, Place{Table: "t"}, note)
	}},
	{"a curator's merge into a side branch is taken for her consent", "no curator let through", func(s tale) {
		s.mergedOnSide()
		s.CheckGuarded("main", "base", "north")
	}},
	{"a rule holds a revocation that a member has only pulled", "holds nothing of trail_keys", func(s tale) { s.revoked(Deed{Pulls: true}) }},
	{"a review takes a mass delete, and asks only about the new rows", "never asked", func(s tale) {
		s.breach()
		answers := []Answer{{Source: "R cy", Place: Place{Table: "stock"}, Take: Theirs, OnlyNew: true}, {Source: "R cy", Place: Place{Table: "species"}, Take: Theirs}}
		s.Add("done", Commit{Parents: []string{"main", "R cy"}, Deed: Deed{Curator: true, Reviews: true, Answers: answers}})
	}},
	{"add joins two typed counts", "two values", func(s tale) {
		s.typeIn("one", "base", "15")
		s.typeIn("two", "base", "16")
		s.review("sum", "one", "two", Add, count)
	}},
	{"the second curator's row is put back", "a decision touched", func(s tale) {
		s.clash()
		s.review("ines", "main", "R bob", Ours, note)
		s.review("tom", "main", "R bob", Value, note)
		s.split("landed", "ines", "tom", note)
	}},
	{"a row that was kept as ours is put back for another cell", "a decision touched", func(s tale) {
		s.clash(other)
		s.review("ines", "main", "R bob", Ours, note)
		s.set("dan", "main", other)
		s.split("landed", "dan", "ines", other)
	}},
	{"an edit is put back to a base that is unknown", "base is unknown", func(s tale) {
		s.set("ann", "base", note)
		s.set("bob", "base", note)
		s.review("ines", "ann", "bob", Value, note)
		s.review("tom", "ann", "bob", Value, note)
		s.split("landed", "ines", "tom", note)
	}},
	{"a row that clashes with nothing is held", "clashes with nothing", func(s tale) { s.clash(far) }},
	{"a split holds nothing", "holds nothing", func(s tale) {
		s.set("ann", "base", far)
		s.split("main", "base", "ann")
	}},
	{"a split leaves a clash in", "picked a side", func(s tale) {
		s.set("ann", "base", note, far)
		s.set("bob", "base", note, far)
		s.split("main", "ann", "bob", far)
	}},
	{"an addition is held beside another", "clashes with nothing", func(s tale) {
		s.add("three", "base", "3")
		s.add("four", "base", "4")
		s.split("main", "three", "four", count)
	}},
	{"curators who agree are asked again", "doesn't clash", func(s tale) {
		s.clash()
		s.review("ines", "main", "R bob", Ours, note)
		s.review("tom", "main", "R bob", Ours, note)
		s.review("again", "ines", "tom", Ours, note)
	}},
	{"a lock holds the new rows of another table", "clashes with nothing", func(s tale) {
		s.work("cy", "base", writes{species: {Value: "cy"}, block: {Value: "gone", Deletes: 5}, fresh: {Value: "cy"}})
		s.split("main", "base", "cy", species, fresh)
	}},
	{"most-rows lets the new rows land", "which a rule holds", func(s tale) {
		s.work("cy", "base", writes{block: {Value: "gone", Deletes: 6}, fresh: {Value: "cy"}})
		s.split("main", "base", "cy", block)
	}},
	{"most-rows holds a small deletion", "clashes with nothing", func(s tale) {
		s.work("cy", "base", writes{block: {Value: "gone", Deletes: 5}})
		s.split("main", "base", "cy", block)
	}},
	{"a locked table's row lands", "no curator let through", func(s tale) {
		s.set("cy", "base", species)
		s.CheckGuarded("main", "base", "cy")
	}},
	{"a review takes a mass delete unasked", "never asked", func(s tale) {
		s.breach()
		s.review("done", "main", "R cy", Theirs, Place{Table: "species"})
	}},
	{"a rejection on lab takes work from main", "taken back", func(s tale) {
		s.add("ann", "base", "5")
		s.reject("lab", "base", "ann")
		s.CheckKept("ann", "lab")
	}},
	{"a hold on a stick takes work from main", "taken back", func(s tale) {
		s.clash()
		s.CheckKept("bob", "H bob")
	}},
	{"an edit overwrites what arrived meanwhile", "its author saw", func(s tale) {
		s.set("ann", "base", note)
		s.Add("bob", Commit{Parents: []string{"ann"}, Deed: Deed{Writes: writes{note: {Value: "bob"}}}})
	}},
}

func TestPlantedWrongsAreCaught(t *testing.T) {
	for _, wrong := range wrongTales {
		t.Run(wrong.name, func(t *testing.T) {
			s := newTale(t)
			wrong.tell(s)
			for _, f := range s.Faults {
				if strings.Contains(f.Text, wrong.fault) {
					return
				}
			}
			t.Errorf("no fault says %q: %v", wrong.fault, s.Faults)
		})
	}
}
