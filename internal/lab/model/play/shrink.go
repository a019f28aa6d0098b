package play

import (
	"context"
	"slices"
	"strings"
)

// Shrink returns as short a story as it can find that fails in the same way. The product makes up keys and times, so a
// story need not fail on every run.
func Shrink(ctx context.Context, dir string, story Story, failure Failure) Story {
	for shrunk := true; shrunk; {
		shrunk = false
		for _, simpler := range story.simpler(failure.Step) {
			if f := Play(ctx, dir, simpler, false).Failure; f != nil && f.Kind == failure.Kind && ctx.Err() == nil {
				story, failure = simpler, *f
				shrunk = true
				break
			}
		}
	}
	return story
}

// simpler returns stories that each lack something, those that lack most first. The story fails at a step.
func (s Story) simpler(failsAt int) (all []Story) {
	with := func(change func(*Story)) {
		c := Story{slices.Clone(s.Survey), slices.Clone(s.Steps), s.End, s.Release}
		change(&c)
		all = append(all, c)
	}
	if failsAt < len(s.Steps) && (failsAt+1 < len(s.Steps) || len(s.End) > 0) {
		with(func(c *Story) { c.Steps, c.End = c.Steps[:failsAt+1], nil })
	}
	for _, size := range []int{4, 2, 1} {
		for i := len(s.Steps) - size; i >= 0; i -= size {
			with(func(c *Story) { c.Steps = slices.Delete(c.Steps, i, i+size) })
		}
	}
	for i := range s.Survey {
		with(func(c *Story) { c.Survey = slices.Delete(c.Survey, i, i+1) })
	}
	for i, step := range s.Steps {
		for _, what := range fewerEdits(step.What) {
			with(func(c *Story) { c.Steps[i].What = what })
		}
		for _, answers := range plainerAnswers(step.Answers) {
			with(func(c *Story) { c.Steps[i].Answers = answers })
		}
	}
	for _, answers := range plainerAnswers(s.End) {
		with(func(c *Story) { c.End = answers })
	}
	return all
}

func fewerEdits(what string) (all []string) {
	if edits := strings.Split(what, ", "); len(edits) > 1 {
		for i := range edits {
			all = append(all, strings.Join(slices.Delete(slices.Clone(edits), i, i+1), ", "))
		}
	}
	verb, rest, _ := strings.Cut(what, " ")
	switch {
	case verb == "close":
		all = append(all, "sync")
	case rest != "" && (verb == "twice" || verb == "watch"):
		all = append(all, rest)
	case rest != "" && slices.Contains([]string{"undo", "import"}, verb):
		all = append(all, verb)
	}
	return all
}

func plainerAnswers(answers []string) (all [][]string) {
	if len(answers) == 0 || strings.HasPrefix(answers[0], inBulk) || answers[0] == none || answers[0] == addCells {
		return nil
	}
	all = append(all, []string{inBulk + "ours"}, []string{inBulk + "theirs"})
	for i, answer := range answers {
		if len(answers) > 1 {
			all = append(all, slices.Delete(slices.Clone(answers), i, i+1))
		}
		if take, _, numbered := strings.Cut(answer, "@"); numbered {
			all = append(all, slices.Replace(slices.Clone(answers), i, i+1, take))
		}
	}
	return all
}
