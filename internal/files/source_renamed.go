package files

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/setting"
)

// A column may pass from one heading to another, as when the form renames a question. A server has the old submissions empty
// under the new heading, and that is no edit.

// takenOver returns the places of the headings whose columns another one fed last.
func (im *importer) takenOver() (places []int) {
	f := im.feed
	for at, i := range im.sheet.places {
		if i >= 0 && im.wasFed(i) && !f.fedLast(f.headings[at], im.table.Columns[i].ID) {
			places = append(places, at)
		}
	}
	return places
}

func (f *feed) fedLast(heading string, column table.ID) bool {
	for _, d := range slices.Backward(f.past.downloads) {
		if question, isFed := d.Questions[column]; isFed {
			return question == heading
		}
	}
	names := []string{heading, heading + namesakeSuffix} // a download of 0.5.0 has only the names that its headings were given
	for name, to := range f.source.pasts[""].last.Options.Columns {
		if loose(f.unqualified(name)) == loose(heading) {
			names = append(names, to)
		}
	}
	return slices.ContainsFunc(names, func(name string) bool { return f.past.headings[name] == column })
}

// spareOldAnswers takes out of the base the answers that such a heading lacks, so that they stay as the office's work does. It
// reports whether there were any.
func (im *importer) spareOldAnswers(ctx context.Context, d *draft) (hadAny bool, err error) {
	j := im.feed.source
	for _, at := range im.takenOver() {
		name := qualified(im.feed.name, im.feed.headings[at])
		if j.hasAnswer(answerEmptied(name)) {
			continue
		}
		lacked, repeated, err := im.forgetLacked(ctx, d, d.places[at])
		if err != nil {
			return false, err
		}
		if lacked == 0 {
			continue
		}
		why := fmt.Sprintf("%s goes into a column that another heading fed, and lacks some of that one's answers (%d)", name, lacked)
		if repeated > 0 && !j.hasAnswer(answerRenamed(name)) {
			return false, &Question{Kind: AskRepeat, Why: why + ", though it has others", Choices: []Choice{
				j.choice("The question was renamed, and the old answers stay", answerRenamed(name)),
				j.choice("Those answers were emptied", answerEmptied(name)),
			}}
		}
		im.sheet.Notes = append(im.sheet.Notes, setting.Messagef("%s, which stay", why))
		hadAny = true
	}
	return hadAny, nil
}

// forgetLacked does so for one column. It counts the last download's answers that the draft lacks, and those that it repeats.
func (im *importer) forgetLacked(ctx context.Context, d *draft, column int) (lacked, repeated int, err error) {
	base := im.base.rows.Edit()
	for p, err := range d.pairs(im.base.rows, true) {
		if err != nil {
			return 0, 0, err
		}
		was, wasErr := origin.Decode(d.layout, p.key, p.old)
		is, isErr := origin.Row(d.layout, d.rows, p.key)
		err = cmp.Or(wasErr, isErr)
		switch {
		case was == nil || is == nil || was[column].IsNull():
		case is[column].IsNull() || p.line == 0: // a later download may have that row
			lacked++
			was[column] = value.Value{}
			err = base.Put(p.key, d.layout.Recode(p.old, was))
		case d.isSameAnswer(column, was[column], is[column]):
			repeated++
		}
		if err != nil {
			return 0, 0, err
		}
	}
	im.base.rows, err = base.Flush(ctx)
	return lacked, repeated, err
}
