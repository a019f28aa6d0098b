package files

import (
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
	secrets := sourceOptions{Types: map[string]string{}, Columns: map[string]string{}}
	for _, f := range fields {
		var d download
		if err := json.Unmarshal(f.Bytes, &d); err != nil {
			return fmt.Errorf("%w: the record of a download", chunk.ErrCorrupt)
		}
		if table.Fold(d.Source) == table.Fold(j.Source) {
			secrets.learnSecrets(&d)
		}
	}
	private := slices.Collect(maps.Keys(secrets.Types))
	maps.DeleteFunc(secrets.Columns, func(_, to string) bool {
		return !slices.ContainsFunc(private, func(name string) bool { return name == to || strings.HasSuffix(name, "."+to) })
	})
	known := j.secrets()
	secrets.addTo(&j.ImportOptions)
	if recalled := joinLists(known, j.secrets())[len(known):]; len(recalled) > 0 {
		j.notes = append(j.notes, setting.Messagef("kept %s private or left out, as in an earlier download; %v or %v changes that",
			some(recalled), setting.Type, setting.Column))
	}
	return nil
}

// learnSecrets brings the secrets up to date with the next download.
func (s *sourceOptions) learnSecrets(d *download) {
	isNamed := func(heading string) bool { return d.Options.Columns[heading] != "" }
	s.Ignore = joinLists(slices.DeleteFunc(s.Ignore, isNamed), d.Options.Ignore)
	maps.Copy(s.Columns, d.Options.Columns)
	maps.Copy(s.Types, d.Options.Types)
	for heading, id := range d.Headings {
		at := slices.IndexFunc(d.Schema.Columns, func(c table.Column) bool { return c.ID == id })
		if at >= 0 && d.Schema.Columns[at].Type.Kind == value.KindPrivate && !isPrivateType(s.Types[heading]) {
			s.Types[qualified(d.Part, heading)] = d.Schema.Columns[at].Type.String()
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
	namesakes := slices.DeleteFunc(slices.Clone(gained), func(name string) bool { return j.pasts[""] == nil || !hasNamesake(j.secrets(), name) })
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
	named := slices.DeleteFunc(offered, func(name string) bool { return isNumber(name) || slices.Contains(known, name) })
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
		isOld := f.past != nil && slices.Contains(slices.Collect(maps.Values(f.past.headings)), c.ID)
		if !isOld && c.Type.Kind != value.KindPrivate && findHeading(named, name) < 0 && findHeading(named, f.headings[at]) < 0 {
			gained = append(gained, name)
		}
	}
	return gained
}
