package files

import (
	"cmp"
	"context"
	"fmt"
	"slices"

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

// askOmittedMembers returns a Question if such a member would be emptied in several rows, since it may have left the form.
func (im *importer) askOmittedMembers(_ context.Context, d *draft) error {
	if im.feed == nil || im.SameAs == SameAsNone || len(d.Names) == im.feed.width {
		return nil
	}
	isEmptied := map[int]bool{}
	for change, err := range tree.Diff(d.base, d.rows) {
		before, after, _, decodeErr := decodeChange(d.layout, change, d.rows)
		if err := cmp.Or(err, decodeErr); err != nil {
			return err
		}
		for at := im.feed.width; at < len(d.Names) && before != nil && after != nil; at++ {
			if i := d.places[at]; i < 0 || before[i].IsNull() {
				continue
			}
			if isEmptied[at] {
				return im.omittedMember(im.feed.headings[at])
			}
			isEmptied[at] = true
		}
	}
	return nil
}

func (im *importer) omittedMember(name string) error {
	keep := im.Spell.Text(setting.Messagef("%v", setting.Ignore.To(name)))
	return &Question{
		Kind:    AskRepeat,
		Why:     fmt.Sprintf("no object has %s any more, which several had: if it has left the form, keep its answers with %s", name, keep),
		Choices: []Choice{{Text: "It is the newest download, and every member that it or a repeat no longer has was emptied", Answer: Answer{SameAs: SameAsNone}}},
	}
}
