package survey

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

const lifeStages = "larva|adult|nymph|juvenile|egg"

// scaled returns the size of a table that has n rows at scale 1.
func (s *Survey) scaled(n, least int) int {
	if s.whole != nil {
		least = max(2, least/10)
	}
	return max(least, int(math.Round(float64(n)*s.Spec.Scale)))
}

// add adds a table whose rows are numbered from 1. A region has numbers of its own, or else the whole's table.
func (s *Survey) add(name string, rows int, columns ...Column) *Table {
	first := s.position * numbersInRegion
	t := &Table{
		Name: name, Columns: columns, KeyLen: 1, Rows: rows, Families: rows, first: first,
		stream: newStream(s.Spec.Seed, name),
		starts: func(f int, _ *rand.Rand) []Row { return []Row{{strconv.Itoa(first + f + 1)}} },
	}
	if s.whole != nil && !t.isRegional() {
		t = s.whole.table(name)
	}
	s.Tables = append(s.Tables, t)
	return t
}

func number(name string) Column { return Column{Name: name, Type: bigint} }

func (s *Survey) addObservations() {
	s.add("observations", s.scaled(25e6, 1000), number("id"), uniform("site_id", 1, 20000), tally("species_id", 12000),
		dateColumn("observed_on"), tally("individuals", 400), varchar("life_stage", 10, choice(lifeStages)),
		reading("biomass_g", 0, 20, 2))
}

func (s *Survey) addTallies() {
	total := tally("total", 1000)
	total.Type = counter
	s.tallies = s.add("tallies", 10, number("tally_id"), varchar("name", 40, word), total)
}

func (s *Survey) addSurvey() {
	if s.Spec.Health {
		s.addHealth()
		return
	}
	sites := s.add("sites", s.scaled(20000, 20), s.withRegion(number("site_id"),
		varchar("name", 80, phrase(properName, " ", choice("Beck|Stream|Pool|Sluice|Fen|Tarn"))),
		reading("latitude", 50, 58, 5), reading("longitude", -6, 2, 5), reading("elevation_m", 0, 600, 1),
		dateColumn("opened_on"))...)
	s.sites = sites
	s.species = s.add("species", s.scaled(12000, 100), number("species_id"),
		varchar("genus", 40, properName), varchar("epithet", 40, word),
		varchar("taxon_group", 20, choice("insect|snail|crustacean|leech|fish|moss|alga")), uniform("tolerance", 1, 10))
	staff := s.add("staff", s.scaled(1200, 12), number("staff_id"), varchar("name", 80, phrase(properName, " ", properName)),
		varchar("job", 20, choice("surveyor|assistant|lab|curator")), dateColumn("joined_on"))
	s.addFieldWork(sites, staff)

	// Thirty-three tables of dated records bring the survey to 25 million rows.
	// Each three are two thirds the size of the three before.
	topics := strings.Fields("notes images links checks events tags reports changes grants queries awards")
	left := 966800.0
	for i, topic := range topics {
		rows := math.Round(left / 3)
		if i == len(topics)-1 {
			rows = left
		}
		left -= rows
		for j, parent := range []*Table{sites, s.species, staff} {
			s.add(parent.Name+"_"+topic, s.scaled((int(rows)+j)/3, 5), number("id"), reference(parent), dateColumn("recorded_on"),
				varchar("label", 12, label(strings.ToUpper(topic[:2]))), reading("amount", 0, 500, 1), notes(0.3))
		}
	}
	s.notices = s.table("species_notes")
}

// Each visit has this many samples and readings in the survey.
const samplesPerVisit, readingsPerVisit = 4, 5

func (s *Survey) addFieldWork(sites, staff *Table) {
	visits := s.scaled(600000, 600)
	samples := samplesPerVisit * visits
	visitKey := s.sortedKeys("visit keys", visits)
	sampleKey := s.sortedKeys("sample keys", samples)

	s.visits = s.add("visits", visits, varchar("visit_id", 36, nil), dateColumn("visited_on"), reference(sites), reference(staff),
		varchar("weather", 20, choice("cloudy|bright|drizzle|downpour|mist|sleet")),
		reading("air_temp_c", -5, 32, 1), uniform("duration_min", 20, 240), notes(0.2))
	s.visits.starts = func(f int, _ *rand.Rand) []Row { return []Row{{visitKey(f)}} }

	s.samples = s.add("samples", samples, varchar("sample_id", 36, nil), reference(s.visits),
		varchar("gear", 20, choice("pond net|drift net|dredge|tube|trap")),
		varchar("substrate", 20, choice("pebbles|mud|sand|boulder|plants|clay")),
		reading("depth_m", 0, 3, 2), reading("volume_l", 0.5, 20, 1), varchar("jar", 12, label("J")),
		varchar("lab_status", 12, choice("finished|identified|picked|in store")), notes(0.1))
	s.samples.starts = func(f int, _ *rand.Rand) []Row {
		return []Row{{sampleKey(f), visitKey(permute(f, samples) / samplesPerVisit)}}
	}

	s.counts = s.add("species_counts", samples*15/2, reference(s.samples), reference(s.species), tally("individuals", 400),
		varchar("life_stage", 10, choice(lifeStages)), varchar("certainty", 10, choice("certain|probable|guess")),
		reading("biomass_g", 0, 20, 2).filled(0.3))
	s.counts.KeyLen = 2
	s.counts.Families = samples
	s.counts.indexed = "species_id"
	s.counts.starts = func(f int, r *rand.Rand) []Row {
		return countKeys(sampleKey(f), s.speciesIn(f, r))
	}

	s.readings = s.add("water_readings", readingsPerVisit*visits, reference(s.visits), number("reading_no"),
		reading("temp_c", 1, 24, 1), reading("ph", 5.5, 9, 2), reading("oxygen_mg_l", 3, 14, 2),
		uniform("conductivity_us", 40, 1200), reading("turbidity_ntu", 0, 80, 1).filled(0.7))
	s.readings.KeyLen = 2
	s.readings.Families = visits
	s.readings.starts = func(f int, _ *rand.Rand) []Row {
		visit := visitKey(f)
		keys := make([]Row, readingsPerVisit)
		for i := range keys {
			keys[i] = Row{visit, strconv.Itoa(i + 1)}
		}
		return keys
	}
}

// speciesIn draws the species counted in sample f: 3 to 12 of them. What a
// sample has above its share the one before lacks, so the mean is exactly 7.5.
func (s *Survey) speciesIn(f int, r *rand.Rand) []int {
	extra := func(f int) int { return int(mix(s.counts.stream.hash(f%s.counts.Families)) % 5) }
	return s.drawSpecies(r, 7+f%2+extra(f)-extra(f+1))
}

// drawSpecies draws n different species, in order. A few species are common.
func (s *Survey) drawSpecies(r *rand.Rand, n int) []int {
	ids := make([]int, 0, n)
	for len(ids) < n {
		id := 1 + permute(favourLow(r, s.species.Rows), s.species.Rows)
		if at, found := slices.BinarySearch(ids, id); !found {
			ids = slices.Insert(ids, at, id)
		}
	}
	return ids
}

func countKeys(sample string, species []int) []Row {
	keys := make([]Row, len(species))
	for i, id := range species {
		keys[i] = Row{sample, strconv.Itoa(id)}
	}
	return keys
}
