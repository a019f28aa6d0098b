package play

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
)

// A Space is every story that has up to some number of moves between a fixed start and a fixed finish.
type Space struct {
	Name string
	// Depth is that number in a full search.
	Depth   int
	surveys []string
	// start and finish are text. Each move is one step or several, for each of the cast in place of WHO. Where a story meets
	// conflict rows, each of the answers takes the place of ANSWER in turn.
	start, finish string
	moves, cast   []string
	answers       []string
	// perPerson is the most moves of one person, if it is set.
	perPerson int
}

var (
	sideAnswers  = []string{"all-ours", "all-theirs"}
	countAnswers = []string{"ours", "theirs", "add", "base", "value"}
	mixedAnswers = []string{"all-ours", "all-theirs", "ours theirs", "theirs ours", "theirs@2 ours", "ours@2 theirs", "base", "both"}
	pair         = []string{"ann", "bob"}

	moveEdits = []string{
		"delete site1", "delete site2", "insert site1", "insert site3", "add site1", "add site3", "sample site1", "sample site3",
		"move site1 3", "move site2 1", "move site2 3", "move site3 1", "swap site1 2", "replace site2 1",
	}
	referenceEdits = []string{"recode site1 2", "recode site1 3", "recode site2 1", "rehome sample1 2", "edit sample1", "move sample1 2", "sample site2"}
)

// Spaces are those that CI searches.
var Spaces = []Space{
	{
		Name: "moves", Depth: 4, perPerson: 2, cast: pair, moves: moveEdits, answers: mixedAnswers[:4],
		surveys: []string{"offline", "offline cascade child-key"}, finish: "ann merge bob: ANSWER",
	},
	{
		Name: "references", Depth: 3, perPerson: 2, cast: pair, moves: slices.Concat(moveEdits, referenceEdits), answers: sideAnswers,
		surveys: []string{"offline cascade", "offline child-key", "offline by-code", "offline by-code cascade child-key"}, finish: "ann merge bob: ANSWER",
	},
	{
		Name: "counts", Depth: 4, cast: pair, answers: countAnswers, surveys: []string{"offline"}, finish: "ann merge bob: ANSWER",
		moves: []string{
			"add site1", "type site1", "agree site1 n", "less site1", "clear site1 n", "revert 1: ANSWER", "revert 2: ANSWER", "restore 1",
			"merge ann: ANSWER", "merge bob: ANSWER",
		},
	},
	{
		Name: "definitions", Depth: 3, perPerson: 2, cast: pair, answers: sideAnswers, surveys: []string{"offline cascade"}, finish: "ann merge bob: ANSWER",
		moves: []string{
			"add site1", "edit site1", "clear site1", "move site1 3", "delete site1", "sample site1", "add note1", "delete note1",
			"narrow sites v", "rename sites n", "retype sites", "require sites", "rekey samples", "rekey notes", "rebuild sites", "rebuild notes", "drop samples",
		},
	},
	{
		Name: "defaults", Depth: 4, perPerson: 2, cast: pair, answers: sideAnswers, surveys: []string{"offline cascade"}, finish: "ann merge bob: ANSWER",
		moves: []string{
			"widen sites d", "widen sites u", "edit site1 d", "clear site1 d", "narrow sites d", "insert site1", "insert site3", "move site1 3", "delete site1",
			"revert 1: ANSWER",
		},
	},
	{
		Name: "keys", Depth: 4, perPerson: 3, cast: pair, answers: sideAnswers, surveys: []string{"offline"}, finish: "ann merge bob: ANSWER",
		moves: []string{"rekey samples", "unkey samples", "delete sample1", "add sample1", "move sample1 2", "sample site1", "revert 1: ANSWER", "revert 2: ANSWER"},
	},
	{
		Name: "files", Depth: 4, cast: pair, answers: countAnswers[:3], surveys: []string{"offline"}, finish: "ann merge bob: ANSWER",
		start: "ann export; ann file add site1, insert notes",
		moves: []string{"import: ANSWER", "file add site1; WHO import: ANSWER", "file move site1 3; WHO import: ANSWER", "add site1", "revert 1: ANSWER", "merge ann: ANSWER"},
	},
	{
		Name: "reviews", Depth: 3, perPerson: 1, cast: people[:3], answers: mixedAnswers, surveys: []string{"", "cascade child-key"}, finish: "end: ANSWER",
		moves: []string{"add site1", "type site1", "delete site1", "insert site3", "sample site1", "move site1 3", "move site2 3", "swap site1 2", "tally 2"},
	},
	{
		Name: "holds", Depth: 3, cast: pair, answers: countAnswers[:3], surveys: []string{"", locked}, finish: "end: ANSWER",
		start: "office edit site1; office sync; bob edit site1, add site1",
		moves: []string{
			"sync", "close", "add site1", "type site1", "move site1 3", "revert 1: ANSWER", "merge bob: ANSWER", "sync stick",
			"sync; office review 1: ANSWER; office sync", "sync; office reject 1", "sync; cy review 1: ANSWER",
		},
	},
	{
		Name: "branches", Depth: 4, cast: pair, answers: sideAnswers, surveys: []string{""}, finish: "end: ANSWER",
		start: "office switch; office edit site1; office sync; office switch; bob switch; ann add site1",
		moves: []string{"sync: ANSWER", "edit site1", "pull main: ANSWER", "pull lab: ANSWER", "review: ANSWER", "reject 1"},
	},
	{
		Name: "pairs", Depth: 3, perPerson: 2, cast: pair, answers: mixedAnswers[:7], surveys: []string{"offline child-key plots"}, finish: "ann merge bob: ANSWER",
		moves: []string{"rehome jar1 2", "rehome jar1 3", "rehome jar1 4", "edit jar1", "move sample1 3", "delete sample2", "swap site1 2"},
	},
	{
		Name: "collations", Depth: 3, perPerson: 2, cast: pair, answers: sideAnswers, finish: "ann merge bob: ANSWER",
		surveys: []string{"offline by-code nocase", "offline by-code nocase cascade", "offline by-code nocase cascade child-key"},
		moves:   []string{"respell site1", "respell site2", "recode site1 2", "recode site1 3", "rehome sample1 2", "sample site1", "delete site1"},
	},
	{
		Name: "actions", Depth: 3, perPerson: 2, cast: pair, answers: sideAnswers, surveys: []string{setNull, deletes}, finish: "end: ANSWER",
		moves: []string{"delete site1", "replace site2 1", "reenter site1", "edit site1", "edit sample1", "sample site1", "rehome sample1 2", "clear sample1 site"},
	},
	{
		Name: "rebuilds", Depth: 3, perPerson: 2, cast: pair, answers: sideAnswers, surveys: []string{"offline"}, finish: "ann merge bob: ANSWER",
		moves: []string{
			"renumber sites", "renumber sites worded", "renumber sites batches", "reorder sites join", "reorder sites staging", "reorder sites refill",
			"edit site1", "add site2", "delete site1", "sample site1", "insert site3",
		},
	},
	{
		Name: "identities", Depth: 3, perPerson: 2, cast: pair, answers: sideAnswers, surveys: []string{"", deletes}, finish: "end: ANSWER",
		start: "office insert site3; office sync; ann sync; bob sync",
		moves: []string{
			"reenter site3", "again site3", "delete site3", "move site3 4", "edit site3", "sample site3", "derive site4", "insert site4",
			"reload sites", "purge site1", "revert 1: ANSWER", "restore 1",
		},
	},
	{
		Name: "statements", Depth: 3, perPerson: 2, cast: pair, answers: countAnswers[:3], surveys: []string{"offline"}, finish: "ann merge bob: ANSWER",
		moves: []string{
			"recount site1", "recount site1, edit site1 w", "recount site1 taken, edit site2", "zero site1", "upsert site1", "delete site1",
			"move site1 3, add site3, move site3 1", "delete site1, insert site1", "add site1, reenter site1",
		},
	},
}

// A path is the start of some stories of a space.
type path struct {
	story Story
	// by has who made each move, and own each person's moves for as long as all have been edits.
	by  []string
	own map[string]string
}

// Exhaust plays every story of a space that has up to depth moves. It goes no further after a move that did nothing,
// and plays only one order of two people's edits.
func (s *Search) Exhaust(ctx context.Context, space Space, depth int) {
	e := explorer{Search: s, Space: space}
	var level []path
	for _, survey := range space.surveys {
		level = append(level, path{story: parse("survey " + survey + ";" + space.start), own: map[string]string{}})
	}
	for left := depth; left > 0; left-- {
		var mu sync.Mutex
		var next []path
		moves := len(space.cast) * len(space.moves)
		s.each(ctx, len(level)*moves, func(i int) {
			longer := e.extend(ctx, level[i/moves], space.cast[i%len(space.cast)], space.moves[i%moves/len(space.cast)])
			if left > 1 {
				mu.Lock()
				defer mu.Unlock()
				next = append(next, longer...)
			}
		})
		level = next
	}
}

type explorer struct {
	*Search
	Space
	// idle has the rows of one person's edits whose last does nothing.
	idle sync.Map
}

// allows reports whether a person's move may come next.
func (e *explorer) allows(p path, who, move string) bool {
	made := 0
	for _, earlier := range p.by {
		if earlier == who {
			made++
		}
	}
	if e.perPerson > 0 && made == e.perPerson {
		return false
	}
	if len(p.by) == 0 || !commutes(move) {
		return true
	}
	last := p.story.Steps[len(p.story.Steps)-1]
	return !commutes(last.What) || slices.Index(people, last.Who) <= slices.Index(people, who)
}

// commutes reports whether a move is an edit whose effect doesn't depend on other people's.
func commutes(move string) bool {
	verb, _, _ := strings.Cut(move, " ")
	return isEdit(verb) && verb != "agree" && verb != "less" || verb == "tally"
}

// extend plays a path with one more move, and returns it with each answer that makes a difference.
func (e *explorer) extend(ctx context.Context, p path, who, move string) (longer []path) {
	if !e.allows(p, who, move) {
		return nil
	}
	next := path{by: append(slices.Clone(p.by), who)}
	var edits string
	if p.own != nil && commutes(move) {
		next.own = maps.Clone(p.own)
		next.own[who] += ";" + move
		edits = strings.Join(p.story.Survey, " ") + who + next.own[who]
	}
	if _, idle := e.idle.Load(edits); idle && edits != "" {
		return nil
	}
	for _, answer := range e.answers {
		next.story = p.story.then(strings.NewReplacer("WHO", who, "ANSWER", answer).Replace("WHO " + move))
		result := e.finishAll(ctx, next.story)
		if result.Failure != nil {
			break
		}
		from, to := len(p.story.Steps), len(next.story.Steps)
		if !result.Taken[to-1] {
			e.idle.Store(edits, true)
			break
		}
		longer = append(longer, next)
		if !slices.Contains(result.Clashed[from:to], true) {
			break
		}
	}
	return longer
}

// finishAll plays a story to its finish, with each answer if that meets conflict rows. It returns the last result.
func (e *explorer) finishAll(ctx context.Context, story Story) (result Result) {
	steps := len(story.Steps)
	for _, answer := range e.answers {
		result = e.Play(ctx, e.Name, story.then(strings.ReplaceAll(e.finish, "ANSWER", answer)))
		if result.Failure != nil || !result.Taken[steps-1] || !result.EndClashed && !slices.Contains(result.Clashed[steps:], true) {
			break
		}
	}
	return result
}

// then returns a story that goes on with more text.
func (s Story) then(text string) Story {
	more := parse(text)
	return Story{s.Survey, slices.Concat(s.Steps, more.Steps), more.End, s.Release}
}

// PlayCalm plays the stories that must not clash.
func (s *Search) PlayCalm(ctx context.Context) {
	names := slices.Sorted(maps.Keys(mustNotClash))
	s.each(ctx, len(names), func(i int) { s.Play(ctx, names[i], parse(mustNotClash[names[i]])) })
}
