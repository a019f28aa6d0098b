package files

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/storage/chunk"
)

// A secret is a heading that a source leaves out or keeps private. One download in the clear can't be recalled, so a source
// remembers its secrets even from downloads that were rejected or reverted, and when its table has gone.

// recallSecrets adds them to the options. One is given up when the user names its column or its type again.
func (j *sourceImport) recallSecrets() error {
	fields, err := j.work.Recorded(history.TagDownload)
	if err != nil {
		return err
	}
	sealed, err := j.sealedColumns()
	if err != nil {
		return err
	}
	secrets := sourceOptions{Types: map[string]string{}, Columns: map[string]string{}}
	for _, f := range fields {
		var d download
		if err := json.Unmarshal(f.Bytes, &d); err != nil {
			return fmt.Errorf("%w: the record of a download", chunk.ErrCorrupt)
		}
		if table.Fold(d.Source) == table.Fold(j.Source) {
			secrets.learnSecrets(&d, sealed)
		}
	}
	private := slices.Collect(maps.Keys(secrets.Types))
	maps.DeleteFunc(secrets.Columns, func(_, to string) bool {
		return !slices.ContainsFunc(private, func(name string) bool { return name == to || strings.HasSuffix(name, "."+to) })
	})
	known := j.secrets()
	maps.DeleteFunc(j.Types, func(name, declared string) bool { // a remembered type may be older than the sealing
		return secrets.Types[name] != "" && j.given.Types[name] == "" && !isPrivateType(declared)
	})
	secrets.addTo(&j.ImportOptions)
	if recalled := joinLists(known, j.secrets())[len(known):]; len(recalled) > 0 {
		j.notes = append(j.notes, setting.Messagef("kept %s private or left out, as in an earlier download; %v or %v changes that",
			some(recalled), setting.Type, setting.Column))
	}
	return nil
}

// sealedColumns returns the types of the columns that are private now, though no download may have shown that. It adds those
// that had been made so when they were dropped.
func (j *sourceImport) sealedColumns() (map[table.ID]value.Type, error) {
	var columns []table.Column
	retypings, err := j.work.Retypings()
	for _, r := range retypings {
		columns = append(columns, r.Column)
	}
	for _, l := range j.work.Data.Catalog.Tables {
		columns = append(columns, l.Columns...)
	}
	return privateTypes(columns), err
}

// privateTypes returns those of some columns. If one is listed several times, the last counts.
func privateTypes(columns []table.Column) map[table.ID]value.Type {
	types := map[table.ID]value.Type{}
	for _, c := range columns {
		types[c.ID] = c.Type
	}
	maps.DeleteFunc(types, func(_ table.ID, t value.Type) bool { return t.Kind != value.KindPrivate })
	return types
}

// learnSecrets brings the secrets up to date with the next download.
func (s *sourceOptions) learnSecrets(d *download, sealed map[table.ID]value.Type) {
	isNamed := func(heading string) bool { return d.Options.Columns[heading] != "" }
	s.Ignore = joinLists(slices.DeleteFunc(s.Ignore, isNamed), d.Options.Ignore)
	maps.Copy(s.Columns, d.Options.Columns)
	maps.Copy(s.Types, d.Options.Types)
	types := privateTypes(d.Schema.Columns)
	maps.Copy(types, sealed)
	for heading, id := range d.Headings {
		name := qualified(d.Part, heading)
		if t, isPrivate := types[id]; isPrivate && !isPrivateType(cmp.Or(s.Types[name], s.Types[heading])) {
			s.Types[name] = t.String()
		}
	}
	maps.DeleteFunc(s.Types, func(_, declared string) bool { return !isPrivateType(declared) })
}

func isPrivateType(declared string) bool {
	t, err := value.ParseType(declared)
	return err == nil && t.Kind == value.KindPrivate
}

// qualified returns a heading as an option names it in one part.
func qualified(part, heading string) string {
	if part == "" {
		return heading
	}
	return part + "." + heading
}

// secrets returns those that the options name.
func (j *sourceImport) secrets() []string {
	private := slices.DeleteFunc(slices.Sorted(maps.Keys(j.Types)), func(name string) bool { return !isPrivateType(j.Types[name]) })
	return joinLists(j.Ignore, private)
}

// secretHeadings returns the secrets, and every heading that has fed a private column, with or without its new name.
func (j *sourceImport) secretHeadings() []string {
	all := j.secrets()
	for _, im := range j.parts {
		private := privateTypes(im.table.Columns)
		for heading, id := range im.feed.next.Headings {
			if _, isPrivate := private[id]; isPrivate {
				all = append(all, heading)
			}
		}
	}
	for heading, to := range j.Columns {
		if hasNamesake(all, to) {
			all = append(all, heading)
		}
	}
	return all
}

// askMovedSecret returns a Question if a download lacks a secret and has a new heading. A question that is renamed, or moved
// into a group, looks just like that. A download with the headings of all versions has it under both.
func (j *sourceImport) askMovedSecret() error {
	isOffered := func(name string) bool {
		return findHeading(j.offered, name) >= 0 || slices.Contains(j.given.Ignore, name) && isNumber(name)
	}
	lost := slices.DeleteFunc(j.secrets(), isOffered)
	var gained []string
	for _, im := range j.parts {
		lost = joinLists(lost, im.lostPrivateHeadings())
		gained = append(gained, im.gainedHeadings()...)
	}
	lost = j.settleSecrets(lost, isOffered)
	namesakes := slices.DeleteFunc(slices.Clone(gained), func(name string) bool { return j.pasts[""] == nil || !hasNamesake(j.secretHeadings(), name) })
	if len(lost)+len(namesakes) == 0 || len(gained) == 0 || j.hasAnswer(answerNotSecret) {
		return nil
	}
	why := setting.Messagef("the download lacks %s, which is private or left out, and has gained %s: if that has the same answers, name it with %v or %v",
		some(lost), some(gained), setting.Type, setting.Ignore)
	if len(lost) == 0 {
		why = setting.Messagef("the download has gained %s, and a question of that name is private or left out: if it is the same, name it with %v or %v",
			some(namesakes), setting.Type, setting.Ignore)
	}
	return &Question{Kind: AskRepeat, Why: j.Spell.Text(why), Choices: []Choice{j.choice("Everybody may read what it has gained", answerNotSecret)}}
}

// settleSecrets records the lost secrets that the user answers for, and returns those that nobody had answered for before.
func (j *sourceImport) settleSecrets(lost []string, isOffered func(string) bool) (open []string) {
	past := j.pasts[""]
	if past == nil {
		return lost
	}
	offered := slices.DeleteFunc(j.secrets(), func(name string) bool { return !isOffered(name) })
	known := slices.DeleteFunc(slices.Clone(offered), func(name string) bool {
		return isNumber(name) || !slices.Contains(past.last.Options.Ignore, name) && !isPrivateType(past.last.Options.Types[name])
	})
	named := slices.DeleteFunc(offered, func(name string) bool {
		return isNumber(name) || slices.Contains(known, name) || j.given.Types[name] == "" && !slices.Contains(j.given.Ignore, name)
	})
	next := &j.parts[0].feed.next
	for _, name := range lost {
		// A download of 0.5.0 records no answers, so a secret of the same name must show where it went.
		wasSettled := slices.Contains(past.last.Settled, name) || !past.last.KeepsCodes && hasNamesake(known, name)
		if !wasSettled {
			open = append(open, name)
		}
		if wasSettled || len(named) > 0 || j.hasAnswer(answerNotSecret) {
			next.Settled = append(next.Settled, name)
		}
	}
	return open
}

// hasNamesake reports whether one of some headings differs from another only by its groups.
func hasNamesake(headings []string, heading string) bool {
	question := func(name string) string { return table.Fold(name[strings.LastIndexAny(name, "-/.")+1:]) }
	return slices.ContainsFunc(headings, func(other string) bool { return question(other) == question(heading) })
}

func isNumber(name string) bool {
	_, err := strconv.Atoi(name)
	return err == nil
}

// lostPrivateHeadings returns the headings of the table's private columns that the download lacks.
func (im *importer) lostPrivateHeadings() (lost []string) {
	f := im.feed
	for _, i := range im.table.ColumnsOf(value.KindPrivate) {
		if c := im.table.Columns[i]; f.hasFed(c.ID) && !slices.Contains(im.sheet.places[:f.width], i) {
			lost = append(lost, qualified(f.name, c.Name))
		}
	}
	return lost
}

// gainedHeadings returns those that come in the clear for the first time, and that the user has not named.
func (im *importer) gainedHeadings() (gained []string) {
	f := im.feed
	named := slices.Concat(slices.Collect(maps.Keys(f.source.given.Columns)), slices.Collect(maps.Keys(f.source.given.Types)))
	for at, i := range im.sheet.places {
		if i < 0 {
			continue
		}
		c, name := im.table.Columns[i], qualified(f.name, f.headings[at])
		if !im.wasFed(i) && c.Type.Kind != value.KindPrivate && findHeading(named, name) < 0 && findHeading(named, f.headings[at]) < 0 {
			gained = append(gained, name)
		}
	}
	return gained
}
