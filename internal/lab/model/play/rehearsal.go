package play

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"tabletrail"
	"tabletrail/internal/lab/model"
)

// A rehearsal has what one answer to all conflict rows asks for. That also settles those that it causes, so a copy of the
// folder shows them round by round, through SQL.
type rehearsal struct {
	taken []model.Answer
	// sweptOnly has, by their IDs, the answers to listed rows that SQL refuses since other branches' work would come with them.
	// The real answer takes each branch on top of the earlier ones, and so may settle those too.
	sweptOnly map[string]model.Answer
}

func (d desk) rehearse(take string) rehearsal {
	r := rehearsal{sweptOnly: map[string]model.Answer{}}
	d.laptop = d.copy()
	for round := range mostAnswers {
		var meant []model.Answer
		for _, c := range d.open {
			meant = append(meant, d.meaning(c, take))
		}
		session := d.act().Session(tabletrail.SessionOptions{})
		done, err := session.Run(d.ctx, "UPDATE trail_conflicts SET take = ?", nil, take)
		session.Close()
		refusals := done.Refused
		if only, ok := errors.AsType[*tabletrail.Refusal](err); ok {
			refusals = append(refusals, only)
		}
		for i, c := range d.open {
			switch refusal := refusalOf(c.ID, refusals); {
			case refusal == nil && err == nil:
				r.taken = append(r.taken, meant[i])
			case refusal != nil && round == 0 && errors.Is(refusal, tabletrail.ErrNotAsShown):
				r.sweptOnly[string(c.ID)] = meant[i]
			}
		}
		if d.refused(err) {
			break
		}
		d.open = d.conflicts()
		d.now = d.working()
		if len(d.open) == 0 {
			break
		}
		for _, c := range d.open {
			d.say("that would cause: %s", describe(c))
		}
	}
	return r
}

// given returns the answers that the real one has given, by its outcome.
func (r rehearsal) given(done tabletrail.ResolveResult, err error) []model.Answer {
	answers := r.taken
	for _, id := range slices.Sorted(maps.Keys(r.sweptOnly)) {
		if err == nil && refusalOf([]byte(id), done.Refused) == nil {
			answers = append(answers, r.sweptOnly[id])
		}
	}
	return answers
}

func refusalOf(id []byte, refusals []*tabletrail.Refusal) *tabletrail.Refusal {
	if i := slices.IndexFunc(refusals, func(r *tabletrail.Refusal) bool { return bytes.Equal(r.ID, id) }); i >= 0 {
		return refusals[i]
	}
	return nil
}
