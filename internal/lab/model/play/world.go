package play

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/model"
)

// The kinds of failure, besides the model's harms.
const (
	needless  = "needless clash" // something clashed that must not
	invisible = "invisible"      // a row waits, and trail_held doesn't list it
	differs   = "differs"        // two laptops made different things of one merge
	unlike    = "unlike"         // a review of many ended otherwise than one at a time
	stuck     = "stuck"          // answers or reviews never came to an end
	dropped   = "dropped"        // a commit never reached the shared branch
	reborn    = "reborn"         // a row has an ID that no statement gave it
	unborn    = "birth lost"     // a row that two people entered went with one's
	overreach = "overreach"      // a revert took back another commit's equal work
	broken    = "error"          // a command failed that has no reason to
)

// A Failure is the first thing that went wrong in a story.
type Failure struct {
	// Kind is a harm, or one of the constants above. Step counts from 0, and is past the last for the story's end.
	Kind, Detail string
	Step         int
}

// A Result is what became of a story.
type Result struct {
	// Failure is nil if all was right.
	Failure *Failure
	// Taken says of each step whether it did anything, and Clashed whether it met conflict rows.
	Taken, Clashed []bool
	// EndClashed says the same of the end.
	EndClashed bool
	// Answers counts the conflict rows that were answered, and Holds the review branches that were made.
	Answers, Holds int
	Shares         Shares
	// Transcript has the SQL, the conflict rows and the tables along the way, if it was asked for.
	Transcript string
}

// A world is one story being played.
type world struct {
	ctx   context.Context
	dir   string
	story Story
	// referred is the column of the sites that samples refer to.
	referred string
	laptops  map[string]*laptop
	opened   []*tabletrail.DB
	// states has that of each copy since its last command.
	states map[*tabletrail.DB]*tabletrail.State

	model *model.Model
	history
	tally
	// typings are those of the entries that have not ended.
	typings []typing
	// upgraded says that a laptop has left the story's older release, which may no longer sync.
	upgraded bool
	// made has the rows that the present step has made, and born the IDs that such steps have given to each name.
	made []string
	born map[string][]tabletrail.Identity
	// copiedAtOnce has the rows that a query gave another ID before their first commit.
	copiedAtOnce []string
	// files has the file that each person uses.
	files map[string]*file

	// values and sightings count those that have been used.
	values, sightings int
	// lastWritten has the newest value of each cell, and added the sightings that may still be taken away.
	lastWritten map[string]string
	added       map[int64]bool
	// subtracted has those that were.
	subtracted []string
	// traces are what the statements since the last commit have done, beyond their sum.
	traces model.Traces

	// answers are those of the present step, and used counts how many have been given.
	answers []string
	used    int
	clashed bool
	// refusals counts the answers in bulk that were refused.
	refusals int

	result     Result
	transcript *strings.Builder
}

// patience is how long a story may take. Most take a twentieth of a second.
const patience = 5 * time.Minute

// Play acts a story out in a new folder inside dir, which it removes again. If all goes well, afterwards are first
// given the folder of the office's copy.
func Play(ctx context.Context, dir string, story Story, transcribe bool, afterwards ...func(dir string)) (result Result) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	w := &world{
		ctx:         ctx,
		dir:         must.Get(os.MkdirTemp(dir, "story-")),
		story:       story,
		referred:    model.Key,
		laptops:     map[string]*laptop{},
		states:      map[*tabletrail.DB]*tabletrail.State{},
		born:        map[string][]tabletrail.Identity{},
		files:       map[string]*file{},
		model:       model.New(),
		history:     newHistory(),
		lastWritten: map[string]string{},
		added:       map[int64]bool{},
		result:      Result{Shares: Shares{}},
	}
	if transcribe {
		w.transcript = &strings.Builder{}
	}
	defer func() { result = w.close(recover()) }()
	w.start()
	for _, step := range story.Steps {
		w.take(step)
	}
	if len(story.End) > 0 {
		w.say("> end")
		w.answers, w.used = story.End, 0
		w.clashed = false
		w.end()
		w.result.EndClashed = w.clashed
	}
	for _, look := range afterwards {
		look(w.laptops[people[0]].db.Dir())
	}
	return w.result
}

// close turns whatever ended the story early into its failure.
func (w *world) close(ended any) Result {
	if ended != nil {
		failure, ok := ended.(*Failure)
		if !ok {
			failure = &Failure{Kind: broken, Detail: fmt.Sprint(ended)}
			w.say("%s", debug.Stack())
		}
		failure.Step = len(w.result.Taken)
		w.result.Failure = failure
	}
	if w.transcript != nil {
		w.result.Transcript = w.transcript.String()
	}
	done, cancel := context.WithCancel(w.ctx)
	cancel() // so that no copy tidies up
	for _, db := range w.opened {
		_ = db.CloseContext(done)
	}
	_ = os.RemoveAll(w.dir)
	return w.result
}

func (w *world) fail(kind, format string, args ...any) {
	panic(&Failure{Kind: kind, Detail: fmt.Sprintf(format, args...)})
}

// require fails if the model has found any fault in some tables.
func (w *world) require(faults []model.Fault, where string, got tables) {
	if len(faults) > 0 {
		w.say("%s:\n%s", where, got)
		w.fail(string(faults[0].Harm), "%s: %v", where, faults)
	}
}

// refused reports whether a command that may say no has done so. A crash is no refusal.
func (w *world) refused(err error) bool {
	if err != nil && (strings.Contains(err.Error(), "a fault in tabletrail") || w.ctx.Err() != nil) {
		panic(err)
	}
	if err != nil {
		w.say("refused: %v", err)
	}
	return err != nil
}

// forbidden reports whether a command was refused by a rule, and fails for any other error.
func (w *world) forbidden(err error) bool {
	if !errors.Is(err, tabletrail.ErrNotCurator) {
		must.Do(err)
	}
	return w.refused(err)
}

func (w *world) say(format string, args ...any) {
	if w.transcript == nil {
		return
	}
	text := fmt.Sprintf(format, args...)
	if !strings.HasPrefix(text, ">") {
		text = "    " + strings.ReplaceAll(text, "\n", "\n      ")
	}
	fmt.Fprintln(w.transcript, text)
}

// eventsForTheEnd is the room that steps leave in the model.
const eventsForTheEnd = 24

func (w *world) take(step Step) {
	w.say("> %s", step)
	w.answers, w.used = step.Answers, 0
	w.clashed = false
	verb, rest, _ := strings.Cut(step.What, " ")
	w.traces = model.Traces{}
	w.made = nil
	taken := false
	l := w.laptop(step.Who)
	if !isEdit(verb) && (step.What != "sync" || w.upgraded) {
		l.upgrade()
	}
	w.result.Shares.note(stepsDropped, w.model.Full(eventsForTheEnd))
	switch {
	case w.model.Full(eventsForTheEnd):
	case isEdit(verb):
		taken = l.edit(step.What)
	case !w.story.has(offline) || slices.Contains(offlineVerbs, verb):
		taken = verbs[verb](l, rest)
	}
	w.result.Taken = append(w.result.Taken, taken)
	w.result.Clashed = append(w.result.Clashed, w.clashed)
}

func (w *world) path(name string) string { return filepath.Join(w.dir, name) }

func author(who string) string { return fmt.Sprintf("%s <%[1]s@example.org>", who) }

// open gives a person a copy.
func (w *world) open(who string, db *tabletrail.DB) *laptop {
	db.Author = author(who)
	w.opened = append(w.opened, db)
	return &laptop{world: w, who: who, db: db}
}

// laptop returns a person's, ready for use.
func (w *world) laptop(who string) *laptop {
	l := w.laptops[who]
	if w.story.has(offline) && l.state().Branch() != who {
		must.Do(l.act().Switch(w.ctx, who, false))
	}
	return l
}

// start makes the survey, and gives a copy to everyone in the story.
func (w *world) start() {
	if w.story.has(byCode) {
		w.referred = model.Code
	}
	office := w.found()
	w.noteMade(tables{}, office.working())
	office.commit(tables{}, office.working())
	if !w.story.has(offline) {
		office.sync("")
	}
	for _, who := range people {
		named := slices.ContainsFunc(w.story.Steps, func(s Step) bool { return s.Who == who || strings.HasSuffix(s.What, " "+who) })
		switch {
		case !named && who != office.who:
		case w.story.has(offline):
			must.Get(office.act().AddBranch(w.ctx, who, "HEAD"))
			w.laptops[who] = office
		case who == office.who:
			w.laptops[who] = office
		default:
			w.laptops[who] = w.clone(who)
		}
	}
}

// found makes the office's copy, with the first tables and rules in its working set.
func (w *world) found() *laptop {
	w.model.TableOf = tableOf
	if w.story.Release != "" {
		w.model.LacksIDs = true
		return w.foundOld()
	}
	office := w.open(people[0], must.Get(tabletrail.Init(w.ctx, w.path(people[0]))))
	must.Get(office.act().Exec(w.ctx, w.firstTables()))
	if rules := w.rules(); len(rules) > 0 {
		must.Do(office.act().SetRules(w.ctx, rules))
	}
	if !w.story.has(offline) {
		must.Do(office.act().AddRemote(w.ctx, home, w.path(host), ""))
	}
	return office
}

// host is the home's folder.
const host = "host"

func (w *world) clone(who string) *laptop {
	if w.story.Release != "" {
		return w.startOld(who, "clone", w.path(host))
	}
	return w.open(who, must.Get(tabletrail.Clone(w.ctx, w.path(host), w.path(who), tabletrail.CloneOptions{})))
}

// mentions reports whether any step has a word that starts so.
func (s Story) mentions(start string) bool {
	return slices.ContainsFunc(s.Steps, func(step Step) bool { return strings.Contains(" "+step.What, " "+start) })
}

// firstTables makes two sites, the first of which has a sample. The other tables are there if the story needs them.
func (w *world) firstTables() string {
	var code, first, second string
	reference := "INTEGER"
	site, otherSite := "1", "2"
	if w.story.has(byCode) {
		code = ", code TEXT" + w.collation() + " UNIQUE"
		first, second = ", 'code1'", ", 'code2'"
		reference = "TEXT" + w.childCollation()
		site, otherSite = "'code1'", "'code2'"
	}
	key := "id"
	if w.story.has(childKey) {
		key = "site, id"
	}
	row := func(letter string) string {
		return fmt.Sprintf("'%s', '%s', NULL, %d", w.fresh(letter), w.fresh("v"), w.sighting())
	}
	const cells = "tag TEXT, v TEXT, w TEXT, n COUNTER"
	sql := fmt.Sprintf("CREATE TABLE sites (id INTEGER PRIMARY KEY%s, %s);", code, cells)
	sql += fmt.Sprintf("INSERT INTO sites VALUES (1%s, %s), (2%s, %s);", first, row("S"), second, row("S"))
	sql += fmt.Sprintf("CREATE TABLE samples (id INTEGER, site %s%s, %s, PRIMARY KEY (%s));", reference, w.references(sites, w.referred), cells, key)
	sql += fmt.Sprintf("INSERT INTO samples VALUES (1, %s, %s);", site, row("C"))
	if w.story.has(plots) && w.story.has(childKey) {
		for _, place := range []string{"2, " + site, "1, " + otherSite, "2, " + otherSite} {
			sql += fmt.Sprintf("INSERT INTO samples VALUES (%s, '%s', '%s', NULL, 0);", place, w.fresh("C"), w.fresh("v"))
		}
	}
	if w.story.mentions("jar") {
		var column, value string
		jarKey := ofSample
		if w.story.has(childKey) {
			column, value = "site "+reference+", ", site+", "
			jarKey = "site, sample"
		}
		const follows = "REFERENCES samples ON UPDATE CASCADE ON DELETE CASCADE"
		sql += fmt.Sprintf("CREATE TABLE jars (id INTEGER PRIMARY KEY, %ssample INTEGER, %s, FOREIGN KEY (%s) %s);", column, cells, jarKey, follows)
		sql += fmt.Sprintf("INSERT INTO jars VALUES (1, %s1, %s);", value, row("J"))
	}
	if w.story.mentions("note") {
		sql += fmt.Sprintf("CREATE TABLE notes (%s); INSERT INTO notes VALUES (%s), (%s);", cells, row("N"), row("N"))
	}
	if w.story.mentions("label") {
		sql += fmt.Sprintf("CREATE TABLE labels (tag TEXT PRIMARY KEY); INSERT INTO labels VALUES ('%s');", w.fresh("L"))
	}
	if w.story.has(integers) || slices.ContainsFunc(entryVerbs, w.story.mentions) {
		sql += firstEntries
	}
	if w.story.mentions("tally") {
		sql += w.firstTallies()
	}
	w.say("%s", strings.ReplaceAll(sql, ";", ";\n"))
	return sql
}

func (w *world) rules() map[string]string {
	const curators = "office@example.org, cy@example.org"
	guarded := sites
	if w.story.mentions("label") {
		guarded += ", " + labels
	}
	rules := map[string]map[string]string{
		locked:   {"curators": curators, "locked": guarded},
		mostRows: {"curators": curators, "most-rows": "1"},
		backlog:  {"hold": "backlog"},
	}
	all := map[string]string{}
	for _, word := range w.story.Survey {
		maps.Copy(all, rules[word])
	}
	return all
}
