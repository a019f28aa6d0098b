package files

import (
	"maps"
	"slices"
	"strings"
)

// A server writes columns of its own beside the answers. One of them changes at each edit of a submission. The others may
// change at any time, as when a submission is approved, so they show no edit.

// editMarks are the headings of the first kind in Central's CSV files, in its OData, and in Kobo.
var editMarks = []string{"Edits", "__system-edits", "_uuid"}

// bookkeeping are those of the second kind. In JSON each may be an object, whose members are headings too.
var bookkeeping = []string{
	"ReviewState", "AttachmentsPresent", "SubmitterName", "__system",
	"_validation_status", "_notes", "_tags", "_status", "_submitted_by", "_attachments", "__version__", "meta/rootUuid",
}

func isEditMark(heading string) bool { return slices.Contains(editMarks, heading) }

func (f *feed) isBookkeeping(at int) bool {
	heading := f.headings[at]
	if question, isAddress := strings.CutSuffix(heading, "_URL"); isAddress && slices.Contains(f.headings, question) { // of Kobo's copy of a photo
		return true
	}
	object, _, _ := strings.Cut(heading, "-")
	isCentrals := slices.Contains(centralHeadings, heading) && centralPlace(f.headings, heading) == at
	return (isCentrals || slices.Contains(bookkeeping, object)) && !isEditMark(heading)
}

// showsEveryEdit reports whether an edit of a private cell would show in another. Only a mark in the form's own table
// does that, and it may be missing or left out.
func (im *importer) showsEveryEdit() bool {
	form := im.feed.source.parts[0]
	at := slices.IndexFunc(form.feed.headings, isEditMark)
	return at >= 0 && form.sheet.places[at] >= 0
}

// answerColumns returns those in which a changed cell shows an edit. One that the form's own table has just gained shows none.
func (im *importer) answerColumns() (columns []int) {
	f := im.feed
	for at, i := range im.sheet.places {
		if i >= 0 && !f.isBookkeeping(at) && (f.name != "" || f.past == nil || im.wasFed(i)) {
			columns = append(columns, i)
		}
	}
	return columns
}

// wasFed reports whether some earlier download has had a column.
func (im *importer) wasFed(column int) bool {
	past := im.feed.past
	return past != nil && slices.Contains(slices.Collect(maps.Values(past.headings)), im.table.Columns[column].ID)
}
