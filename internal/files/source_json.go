package files

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/files/setting"
	"tabletrail/internal/storage/tree"
)

// addOmittedMembers gives a download in JSON an empty column for each member that only earlier ones had. A server leaves
// out what is empty, whether that is so in one object or in all.
func (f *feed) addOmittedMembers(s *sheet) {
	f.width = len(s.Names)
	if f.past != nil {
		f.members = f.past.last.Members
	}
	if s.format != JSONL || f.width == 0 {
		return
	}
	s.Names = joinLists(s.Names, f.members)
	f.members = joinLists(f.members, s.Names)
	isIgnored := func(name string) bool { return findHeading(f.source.Ignore, name) >= 0 }
	if emptied := slices.DeleteFunc(slices.Clone(s.Names[f.width:]), isIgnored); len(emptied) > 0 {
		s.Notes = append(s.Notes, setting.Messagef("no object has %s, which is taken for empty; %v would keep the table's values", some(emptied), setting.Ignore))
	}
}

// askOmittedMembers returns a Question if such members would be emptied in several rows, since they may have left the form.
func (im *importer) askOmittedMembers(_ context.Context, d *draft) error {
	f := im.feed
	if f == nil || len(d.Names) == f.width {
		return nil
	}
	emptied, err := f.countEmptied(d)
	if err != nil {
		return err
	}
	var names, keeps, answers []string
	for at, name := range f.headings {
		if emptied[at] > 1 && !f.source.hasAnswer(answerEmptied(name)) {
			names = append(names, name)
			keeps = append(keeps, im.Spell.Text(setting.Messagef("%v", setting.Ignore.To(name))))
			answers = append(answers, answerEmptied(name))
		}
	}
	if names == nil {
		return nil
	}
	return &Question{
		Kind: AskRepeat,
		Why: fmt.Sprintf("no object has %s any more, which several had: if a question has left the form, keep its answers with %s",
			strings.Join(names, " or "), strings.Join(keeps, " or ")),
		Choices: []Choice{f.source.choice("Those answers were emptied", answers...)},
	}
}

// countEmptied returns, by the place of each omitted member, how many rows would lose its value.
func (f *feed) countEmptied(d *draft) (map[int]int, error) {
	emptied := map[int]int{}
	for change, err := range tree.Diff(d.base, d.rows) {
		before, after, _, decodeErr := decodeChange(d.layout, change, d.rows)
		if err := cmp.Or(err, decodeErr); err != nil {
			return nil, err
		}
		for at := f.width; at < len(d.Names) && before != nil && after != nil; at++ {
			if i := d.places[at]; i >= 0 && !before[i].IsNull() {
				emptied[at]++
			}
		}
	}
	return emptied, nil
}
