package merge_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/lab/long"
	"tabletrail/internal/repo"
)

var keptSeeds = flag.Int("kept-seeds", 0, "how many random stories of a kept site to play, if not the usual number")

// A crew adds to a site, reverts, deletes it and syncs, and each review keeps it. It must end with every sample, and with
// each addition once, unless a count could not be added up. A step is a verb and a name.
func TestAKeptSiteIsAsIfNeverDeletedAcrossSyncs(t *testing.T) {
	stories := []string{
		"add cy, stick ben, delete ana, sync ana, sync cy, sample ben, sync ben",
		"sample ana, sync ana, add cy, delete cy, sync cy, delete ana, sync ana, add ben",
		"add ana, add ben, sync ben, delete ana, sync ana, sync ben, delete ana, sync ana, add ben",
		"add cy, sync cy, sync ben, revert cy, sync cy, delete ana, sync ana, add ben",
		"add ben, sync ben, add ana, sync ana, sync cy, revert ben, add cy, delete cy, delete ana, sync ana, sync cy",
		"add ana, sync ana, delete ben, add cy, sync cy, revert ana, stick ana",
	}
	for seed := range uint64(max(long.Size(10, 200), *keptSeeds)) {
		stories = append(stories, storyOfSyncs(rand.New(rand.NewPCG(seed, 0))))
	}
	for n, story := range stories {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			if wrong := playSyncs(newLab(t), strings.Split(story, ", ")); wrong != "" {
				t.Errorf("%s: %s", story, wrong)
			}
		})
	}
}

// The same holds if a review accepts a deletion, and a later one keeps the site after all.
func TestAKeptSiteHasWhatItsAcceptedDeletionsRemoved(t *testing.T) {
	seeds := []uint64{233, 280, 282, 388}
	for seed := range uint64(max(long.Size(10, 200), *keptSeeds)) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		story := strings.ReplaceAll(storyOfSyncs(rand.New(rand.NewPCG(seed, 1))), "review", "accept")
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if wrong := playSyncs(newLab(t), strings.Split(story, ", ")); wrong != "" {
				t.Errorf("%s: %s", story, wrong)
			}
		})
	}
}

var siteCrew = []string{"ana", "ben", "cy"}

func storyOfSyncs(random *rand.Rand) string {
	verbs := strings.Fields("add add add sample delete delete revert revert stick sync review")
	var steps []string
	for len(steps) < 24 {
		who := siteCrew[random.IntN(len(siteCrew))]
		steps = append(steps, verbs[random.IntN(len(verbs))]+" "+who)
		if random.IntN(2) == 0 {
			steps = append(steps, "sync "+who)
		}
	}
	return strings.Join(steps, ", ")
}

// A siteStory knows what the site must have. Each addition is a power of 4, so the count tells which it holds.
type siteStory struct {
	*host
	count   int
	samples []string
	last    map[string]siteAddition
	// unsure says that a count could not be added up.
	unsure bool
}

type siteAddition struct {
	amount int
	commit string
}

// playSyncs says what is wrong in the end, if anything.
func playSyncs(l *lab, steps []string) string {
	l.on("main").exec(`CREATE TABLE sites (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO sites VALUES (1, 0);
		CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE)`).commit()
	s := &siteStory{host: l.host("main", false), last: map[string]siteAddition{}}
	for _, who := range siteCrew {
		l.fork(who, "main")
	}
	for n, step := range slices.Concat(steps, []string{"sync ana", "sync ben", "sync cy", "review ana"}) {
		verb, who, _ := strings.Cut(step, " ")
		s.play(n, verb, who)
	}
	count, samples := l.on("curator").rows("SELECT n FROM sites"), l.rows("SELECT id FROM samples")
	slices.Sort(samples)
	slices.Sort(s.samples)
	if len(count) == 0 || (s.unsure || count[0] == fmt.Sprint(s.count)) && slices.Equal(samples, s.samples) {
		return ""
	}
	return fmt.Sprintf("got %s with the samples %s, want %d with %s", count[0], samples, s.count, s.samples)
}

func (s *siteStory) play(n int, verb, who string) {
	hasSite := len(s.on(who).rows("SELECT 1 FROM sites")) > 0
	switch {
	case verb == "sync":
		if hasSite && s.isLastWithSite(who) { // or the story would be over
			s.play(n, "add", who)
		}
		s.land(s.head(who))
		s.at(who, s.shared)
	case verb == "review":
		s.answerAll("iif(theirs IS NULL, 'ours', 'theirs')")
	case verb == "accept":
		s.answerAll("'theirs'")
	case verb == "stick":
		if next := siteCrew[(slices.Index(siteCrew, who)+1)%len(siteCrew)]; !s.clashesOnTrial(who, next) {
			s.merge(next)
		}
	case !hasSite:
	case verb == "delete":
		s.exec("DELETE FROM sites").commit()
	case verb == "sample":
		s.exec(fmt.Sprintf("INSERT INTO samples VALUES (%d, 1)", n)).commit()
		s.samples = append(s.samples, fmt.Sprint(n))
	case verb == "add":
		amount := 1 << (2 * n)
		s.exec(fmt.Sprintf("UPDATE sites SET n = n + %d", amount)).commit()
		s.count += amount
		s.last[who] = siteAddition{amount, s.head(who).Hash.String()}
	case len(s.rows(fmt.Sprintf("SELECT 1 FROM sites WHERE n & %d", s.last[who].amount))) > 0:
		s.revertLast(who)
	}
}

func (s *siteStory) isLastWithSite(who string) bool {
	s.at("curator", s.shared)
	return !slices.ContainsFunc(append([]string{"curator"}, siteCrew...), func(other string) bool {
		return other != who && len(s.on(other).rows("SELECT 1 FROM sites")) > 0
	})
}

func (s *siteStory) revertLast(who string) {
	last := s.last[who]
	delete(s.last, who)
	s.ok(s.tryRevert(last.commit))
	if s.view().Merge.IsZero() {
		s.count -= last.amount
	} else {
		s.edit(func(w *repo.Work) error { return w.AbortMerge(s.Context()) })
	}
}

// answerAll reviews all that waits. It gives each deletion an answer, and adds up each count that allows it.
func (s *siteStory) answerAll(take string) {
	const first = " WHERE (source, table_name, row_key, kind) = (SELECT source, table_name, row_key, kind FROM trail_conflicts LIMIT 1)"
	s.openReview()
	for range 50 {
		asked := s.rows("SELECT kind, source, base, ours, theirs FROM trail_conflicts" + first)
		if len(asked) == 0 {
			break
		}
		if !strings.HasPrefix(asked[0], "cell") {
			s.exec("UPDATE trail_conflicts SET take = " + take + first)
			continue
		}
		err := s.try("UPDATE trail_conflicts SET take = iif(base = ours, 'theirs', 'add')" + first)
		if err != nil || slices.Equal(asked, s.rows("SELECT kind, source, base, ours, theirs FROM trail_conflicts"+first)) {
			s.unsure = true
			s.exec("UPDATE trail_conflicts SET take = 'ours'" + first)
		}
	}
	if !s.view().Merge.IsZero() {
		s.commit()
	}
	s.shared = s.head("curator")
	s.reviews = nil
}
