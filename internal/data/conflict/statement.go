package conflict

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// A Statement gives answers to an open merge together. It passes over those that are refused, and they change nothing.
// Some refusals come when an answer is half carried out. So it keeps a copy of the merge, and the answers given since.
type Statement struct {
	open *Open
	// editor is the working set.
	editor *table.Editor
	saved  savedMerge
	since  []givenAnswer
	done   Outcome
}

// An Outcome is what became of a statement's answers.
type Outcome struct {
	// Taken counts those that were not refused.
	Taken     int
	Refused   []*Refusal
	Overruled []Overruled
}

type savedMerge struct {
	open   *Open
	editor *table.Editor
}

type givenAnswer struct {
	Answer
	conflict *record.Conflict
}

// mostSinceSaved bounds the answers that are given again after a refusal. A copy before each would slow the plain ones.
const mostSinceSaved = 256

// Begin starts a statement on a working set. Until its End, nothing else may change e or o.
func (o *Open) Begin(e *table.Editor) *Statement {
	s := &Statement{open: o, editor: e}
	s.save()
	return s
}

func (s *Statement) save() {
	s.saved = savedMerge{s.open.Clone(), s.editor.Clone()}
	s.since = nil
}

// Give answers a conflict row, and returns the editor to go on with. A row that has gone meanwhile is left alone.
// A refusal is no error. ErrOneRow changes nothing, and after any other error neither the tables nor the merge may be used.
func (s *Statement) Give(ctx context.Context, id []byte, answer Answer) (*table.Editor, error) {
	o := s.open
	o.use(s.editor)
	c, err := o.byPublicID(id)
	if c == nil {
		s.done.Taken++
		return s.editor, err
	}
	if err := o.refusalOf(ctx, c, answer); err != nil {
		return s.editor, s.passOver(c, err)
	}
	if len(s.since) >= mostSinceSaved && !o.InTurn { // those of turns are carried out only at the end
		s.save()
	}
	s.editor, err = o.accept(ctx, c, answer)
	if err == nil {
		answer.Value = answer.Value.Clone()
		s.since = append(s.since, givenAnswer{answer, c})
		s.done.Taken++
		return s.editor, nil
	}
	if err := s.passOver(c, err); err != nil {
		return s.editor, err
	}
	err = s.giveAgain(ctx, s.since)
	if !o.InTurn {
		s.save()
	}
	return s.editor, err
}

// passOver enters a refusal, and returns any other error.
func (s *Statement) passOver(c *record.Conflict, cause error) error {
	if !isRefusal(cause) {
		return cause
	}
	refusal, err := s.open.refusalAt(c, cause)
	s.done.Refused = append(s.done.Refused, refusal)
	return err
}

// giveAgain goes back to the saved merge, and gives that some answers.
func (s *Statement) giveAgain(ctx context.Context, answers []givenAnswer) (err error) {
	*s.open = *s.saved.open.Clone()
	s.open.forgetWhereabouts()
	s.editor = s.saved.editor.Clone()
	for i := 0; i < len(answers) && err == nil; i++ {
		s.editor, err = s.open.Settle(ctx, s.editor, publicID(answers[i].conflict), answers[i].Answer)
	}
	return err
}

// End carries out the answers that waited for their turns, and returns the editor to go on with.
func (s *Statement) End(ctx context.Context) (*table.Editor, Outcome, error) {
	err := s.finish(ctx)
	if edits, ok := errors.AsType[*editsInTheWay](err); ok {
		err = s.passOverEdited(ctx, edits)
	}
	if isRefusal(err) && len(s.since) > 0 {
		var taken []givenAnswer
		if taken, err = s.sift(ctx, nil, s.since, err); err == nil {
			s.done.Taken -= len(s.since) - len(taken)
			err = s.tryOnly(ctx, taken)
		}
	}
	return s.editor, s.done, err
}

// passOverEdited finishes the statement without the answers that are in the very places of some edits by hand. To sift those
// out would play all turns several times for each.
func (s *Statement) passOverEdited(ctx context.Context, edits *editsInTheWay) error {
	var rest []givenAnswer
	for _, a := range s.since {
		if cause := edits.against(a); cause == nil {
			rest = append(rest, a)
		} else if err := s.passOver(a.conflict, cause); err != nil {
			return err
		}
	}
	s.done.Taken -= len(s.since) - len(rest)
	s.since = rest
	return s.tryOnly(ctx, rest)
}

func (s *Statement) finish(ctx context.Context) (err error) {
	s.done.Overruled = s.open.takeOverruled()
	s.editor, err = s.open.Finish(ctx, s.editor)
	return err
}

// tryOnly makes the statement one of just these answers, and finishes it.
func (s *Statement) tryOnly(ctx context.Context, answers []givenAnswer) error {
	if err := s.giveAgain(ctx, answers); err != nil {
		return err
	}
	return s.finish(ctx)
}

// sift is for answers that were refused on top of some that are taken. A turn's refusal need not say which answer caused it,
// so it halves them. It returns all that are taken.
func (s *Statement) sift(ctx context.Context, taken, refused []givenAnswer, cause error) ([]givenAnswer, error) {
	if len(refused) == 1 {
		return taken, s.passOver(refused[0].conflict, cause)
	}
	for half := range slices.Chunk(refused, (len(refused)+1)/2) {
		with := slices.Concat(taken, half)
		err := s.tryOnly(ctx, with)
		if isRefusal(err) {
			with, err = s.sift(ctx, taken, half, err)
		}
		if err != nil {
			return nil, err
		}
		taken = with
	}
	return taken, nil
}
