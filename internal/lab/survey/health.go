package survey

import (
	"fmt"
	"math/rand/v2"
	"strconv"
)

// The health programme is unlike the survey where a merge or an exchange could tell. Its keys count up, its rows are wide,
// its shared tables are small, and one column is unique in the whole country. A referral has two ways to a region. A
// day's work is mostly corrections, and new rows under old parents. The planner knows its tables by the survey's names.

const (
	peopleInHousehold = 4
	dosesOfPerson     = 2
	checksOfHousehold = 2
)

// addHealth adds 15 million rows at scale 1.
func (s *Survey) addHealth() {
	s.sites = s.add("clinics", s.scaled(8000, 20), s.withRegion(number("clinic_id"),
		varchar("name", 80, phrase(properName, " ", choice("Dispensary|Health Centre|Post"))), uniform("beds", 0, 40))...)
	s.species = s.add("drugs", s.scaled(2000, 100), number("drug_id"), varchar("name", 40, word),
		varchar("form", 12, choice("tablet|syrup|injection|cream")), reading("strength_mg", 1, 500, 1), uniform("pack_size", 1, 100), notes(0.5))
	s.notices = s.add("drug_notices", s.scaled(5000, 5), number("id"), reference(s.species), dateColumn("issued_on"), notes(1))
	workers := s.add("workers", s.scaled(30000, 12), number("worker_id"), varchar("name", 80, phrase(properName, " ", properName)))

	households := s.scaled(1_000_000, 2000)
	people := peopleInHousehold * households
	s.visits = s.add("households", households, varchar("household_id", 24, nil), reference(s.sites), reference(workers),
		varchar("landmark", 200, phrase(properName, " village, near ", phrase(word, " ", word))), reading("latitude", -4, 4, 5),
		reading("longitude", 34, 41, 5), varchar("water", 12, choice("tap|well|river|vendor")), uniform("nets", 0, 6))
	s.visits.starts = func(f int, _ *rand.Rand) []Row { return []Row{{s.serial("H", f)}} }

	card := varchar("card", 24, nil)
	card.unique = true
	s.samples = s.add("people", people, varchar("person_id", 24, nil), reference(s.visits), card,
		varchar("name", 80, phrase(properName, " ", properName)), dateColumn("born_on"), varchar("sex", 1, choice("F|M|X|U")),
		varchar("phone", 12, label("07")).filled(0.6), reading("weight_kg", 2, 110, 1), notes(0.4))
	s.samples.starts = func(f int, _ *rand.Rand) []Row { return []Row{s.person(f, f/peopleInHousehold)} }
	s.addCare(households, people)
}

func (s *Survey) addCare(households, people int) {
	s.counts = s.add("doses", dosesOfPerson*people, reference(s.samples), number("dose_no"), reference(s.species),
		dateColumn("given_on"), tally("units", 60), varchar("batch", 12, label("B")))
	s.counts.indexed = "drug_id"
	s.numberBeneath(s.counts, "P", people, dosesOfPerson)

	columns := []Column{reference(s.visits), number("check_no"), dateColumn("made_on"), notes(0.8)}
	for i := range 24 {
		columns = append(columns, varchar(fmt.Sprint("answer_", i+1), 12, choice("no|yes|unknown|refused")))
	}
	s.readings = s.add("home_checks", checksOfHousehold*households, columns...)
	s.numberBeneath(s.readings, "H", households, checksOfHousehold)

	s.referrals = s.add("referrals", people/20, varchar("referral_id", 24, nil), reference(s.samples), reference(s.sites),
		varchar("reason", 20, choice("fever|pregnancy|malnutrition|injury")), notes(0.5))
	s.referrals.starts = func(f int, _ *rand.Rand) []Row { return []Row{{s.serial("R", f), s.serial("P", 20*f)}} }
}

// serial returns the key of the region's nth row of some kind.
func (s *Survey) serial(kind string, n int) string {
	return fmt.Sprintf("%s%03d-%08d", kind, s.position+1, n)
}

// person returns the first cells of the nth, whose card is far from her neighbours'.
func (s *Survey) person(n, household int) Row {
	return Row{s.serial("P", n), s.serial("H", household), fmt.Sprintf("%016x", mix(uint64(s.position)<<32+uint64(n)+1))}
}

// numberBeneath gives a table some numbered rows under each parent.
func (s *Survey) numberBeneath(t *Table, parentKind string, parents, each int) {
	t.KeyLen = 2
	t.Families = parents
	t.starts = func(f int, _ *rand.Rand) []Row {
		keys := make([]Row, each)
		for i := range keys {
			keys[i] = Row{s.serial(parentKind, f), strconv.Itoa(i + 1)}
		}
		return keys
	}
}

// careDay adds a household of four, gives 30 doses, makes 12 checks and 2 referrals, and changes 40 cells.
func (p *planner) careDay(r *rand.Rand) (changes []Change) {
	insert := func(t *Table, start ...string) {
		changes = append(changes, Change{Op: Insert, Table: t, Row: t.complete(r, start...)})
	}
	next := func(after int) int {
		p.newKeys++
		return after + p.newKeys
	}
	household := next(p.visits.Rows)
	insert(p.visits, p.serial("H", household))
	for range peopleInHousehold {
		insert(p.samples, p.person(next(p.samples.Rows), household)...)
	}
	for range 30 {
		insert(p.counts, p.serial("P", r.IntN(p.samples.Rows)), strconv.Itoa(next(dosesOfPerson)))
	}
	for range 12 {
		insert(p.readings, p.serial("H", r.IntN(p.visits.Rows)), strconv.Itoa(next(checksOfHousehold)))
	}
	for range 2 {
		insert(p.referrals, p.serial("R", next(p.referrals.Rows)), p.serial("P", r.IntN(p.samples.Rows)))
	}
	for range 40 {
		changes = append(changes, p.claim(r, Update, anywhere(p.visits, p.samples, p.readings)))
	}
	return changes
}
