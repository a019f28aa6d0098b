package files

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"tabletrail/internal/data/table"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/setting"
)

// centralHeadings are those that ODK Central writes after a form's KEY.
var centralHeadings = []string{"SubmitterID", "SubmitterName", "AttachmentsPresent", "AttachmentsExpected", "Status", "ReviewState", "DeviceID", "Edits", "FormVersion"}

// withheldStatuses are those of a submission whose answers Central can't give. Its row is there, but empty.
var withheldStatuses = []string{notDecrypted, "missing encrypted form data"}

const notDecrypted = "not decrypted"

// centralPlace returns the place of one of Central's own headings, or -1. A question of the same name comes before KEY.
func centralPlace(headings []string, heading string) int {
	key := slices.Index(headings, keyHeading)
	if at := slices.Index(headings[key+1:], heading); key >= 0 && at >= 0 {
		return key + 1 + at
	}
	return -1
}

// passOverWithheld takes such submissions out of a download, so that their rows and their repeats stay as they are.
func (im *importer) passOverWithheld(ctx context.Context) error {
	s, f := im.sheet, im.feed
	status, key := centralPlace(f.headings, "Status"), slices.Index(f.headings, keyHeading)
	if f.name != "" || status < 0 {
		return nil
	}
	var needsPassphrase atomic.Bool
	isWithheld := func(cells []grid.Cell) bool {
		if string(cells[status].Bytes()) == notDecrypted {
			needsPassphrase.Store(true)
		}
		return slices.Contains(withheldStatuses, string(cells[status].Bytes()))
	}
	withheld := map[string]bool{}
	f.source.withheld = withheld
	err := eachText(ctx, onlyRows(s.File, isWithheld), s.Names[key:key+1], func(_ int64, texts []string) {
		delete(f.submissions, texts[0])
		withheld[texts[0]] = true
	})
	count := len(withheld)
	if err != nil || count == 0 {
		return err
	}
	if im.deletes() && s.places[key] < 0 && needsPassphrase.Load() { // without KEY, nothing shows which rows are theirs
		return setting.Errorf("the server has not decrypted some submissions (%d), which %v would delete: download them with the passphrase, or use %v",
			count, setting.Replace, setting.Update)
	}
	s.Scan = onlyRows(s.File, func(cells []grid.Cell) bool { return !isWithheld(cells) }).Scan
	s.Notes = append(s.Notes, setting.Messagef("passed over the submissions that the server has not decrypted (%d): a download with the form's passphrase has their answers", count))
	return nil
}

// mayBeWithheld reports whether a row that a download lacks may be of such a submission.
func (d *draft) mayBeWithheld(key []byte) bool {
	if d.feed == nil || len(d.feed.source.withheld) == 0 {
		return false
	}
	at := slices.Index(d.feed.headings, keyHeading)
	row, err := origin.Row(d.layout, d.base, key)
	d.err = cmp.Or(d.err, err)
	if row == nil || at < 0 || d.places[at] < 0 {
		return false
	}
	submission, _, _ := strings.Cut(string(row[d.places[at]].AppendText(nil)), "/")
	return d.feed.source.withheld[submission]
}

const namesakeSuffix = "_answer"

// namesakeHeadings are those that a question may share with the server.
var namesakeHeadings = slices.Concat([]string{dateHeading, keyHeading, parentHeading}, centralHeadings)

// dateHeading is Central's first.
const dateHeading = "SubmissionDate"

// ownPlace is centralPlace for any of the namesakeHeadings.
func ownPlace(headings []string, heading string) int {
	switch {
	case slices.Contains(centralHeadings, heading):
		return centralPlace(headings, heading)
	case heading == dateHeading:
		return slices.Index(headings[:min(len(headings), 1)], heading)
	}
	for at := len(headings) - 1; at >= 0; at-- {
		if headings[at] == heading {
			return at
		}
	}
	return -1
}

// renameDoubles gives another heading to a question that has just that of a key, or of the date, so that nothing takes it for those.
func renameDoubles(headings []string) {
	for at, heading := range headings {
		if own := ownPlace(headings, heading); own >= 0 && own != at && slices.Contains([]string{dateHeading, keyHeading, parentHeading}, heading) {
			headings[at] += namesakeSuffix
		}
	}
}

// renameNamesakes gives another name to a question, such as deviceid, that is called as one of the server's own columns is.
func (im *importer) renameNamesakes() {
	s, f := im.sheet, im.feed
	for _, heading := range namesakeHeadings {
		own, others := ownPlace(s.Names, heading), slices.Clone(s.Names)
		if own < 0 {
			continue
		}
		others[own] = ""
		at := slices.IndexFunc(others, func(name string) bool { return table.Fold(name) == table.Fold(heading) })
		if at < 0 || s.places[at] < 0 {
			continue
		}
		question, name := s.Names[at], s.Names[at]+namesakeSuffix
		wasRenamed := f.past != nil && f.past.headings[name] != ""
		if s.places[own] < 0 && !wasRenamed {
			continue
		}
		if declared, isGiven := im.Types[question]; isGiven {
			im.Types[name] = declared
			delete(im.Types, question)
		}
		s.Names[at] = name
		if !wasRenamed {
			s.Notes = append(s.Notes, setting.Messagef("the question %s goes into %s, since the server has a %s of its own", question, name, heading))
		}
	}
}
