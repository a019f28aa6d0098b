package merge

import (
	"tabletrail/internal/wire"
)

// A decision is the last word on one place. Only a merge of several sources keeps them, since only there can two
// conflict rows be about one thing.
type decision struct {
	// count is the number of decisions about the place so far.
	count  int
	chosen held
	author string
	source int
}

func (o *Open) decision(place []byte) (d decision, err error) {
	data, ok, err := o.decisions.Get(place)
	if !ok {
		return d, err
	}
	r := wire.NewReader(data)
	d = decision{count: r.Below(1 << 30), chosen: held{readOptional(r), readOptional(r)}, author: r.Text(), source: r.Below(len(o.Sources))}
	return d, r.End("a decision")
}

// decide makes something the last word on a place.
func (o *Open) decide(place []byte, chosen held, author string, source int) error {
	if len(o.Sources) == 1 {
		return nil
	}
	last, err := o.decision(place)
	if err != nil || last.count > 0 && last.chosen.equal(chosen) {
		return err
	}
	var w wire.Writer
	w.Count(last.count + 1)
	writeOptional(&w, chosen.key)
	writeOptional(&w, chosen.data)
	w.Text(author)
	w.Count(source)
	return o.decisions.Put(place, w)
}

// storedPlace is the place of a conflict other than over a constraint, as it was named when it arose.
func storedPlace(c *conflict) []byte { return c.id[:len(c.id)-4] }

// contest reports whether a choice differs from a decision about the same place that the conflict's reader can't
// have seen. If so, the conflict becomes one between the two.
func (o *Open) contest(c *conflict, choice choice) (bool, error) {
	last, err := o.decision(storedPlace(c))
	agrees := last.chosen.equal(choice.held)
	if err != nil || last.count <= c.seen || agrees {
		return false, err
	}
	side := Theirs
	if choice.side == Ours {
		side = Ours
	}
	c.sides[side], c.sides[side.other()] = choice.held, last.chosen
	c.authors[side], c.authors[side.other()] = choice.author, last.author
	c.seen = last.count
	return true, o.conflicts.update(c)
}
