package files

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/files/forms"
)

// Central numbers the files of repeats that have one name, as member~1 and member~2, and those numbers change with the form.
// So a file goes into the table that has had the path in its rows' keys. Only the user knows whether a new path is a repeat
// that has moved.

var numberedName = regexp.MustCompile(`_\d+$`)

// A routing finds the earlier repeats that the files of one zip continue.
type routing struct {
	*sourceImport
	files []*part
	// paths has those that each earlier repeat has had.
	paths map[string][]forms.Path
}

// route gives each of a zip's repeats the name of its table, and joins those that go into one.
func (j *sourceImport) route(ctx context.Context, files []*part) (repeats []*part, err error) {
	names := slices.Collect(maps.Keys(j.pasts))
	for _, p := range files {
		names = append(names, p.name)
	}
	if !slices.ContainsFunc(names, numberedName.MatchString) {
		return files, nil
	}
	r := routing{sourceImport: j, files: files}
	if r.paths, err = j.earlierPaths(ctx); err != nil {
		return nil, err
	}
	names = make([]string, len(files))
	for n := 0; n < len(files) && err == nil; n++ {
		names[n], err = r.nameFor(files[n])
	}
	for n, p := range files {
		p.name = names[n]
		at := slices.IndexFunc(repeats, func(other *part) bool { return other.name == p.name })
		switch {
		case err != nil:
			return nil, err
		case at < 0:
			repeats = append(repeats, p)
		case repeats[at].isEmpty:
			repeats[at] = p
		case !p.isEmpty:
			repeats[at].file = forms.Join(repeats[at].file, repeats[at].lastLine, p.file)
			err = repeats[at].readKeys(ctx)
		}
	}
	return repeats, err
}

func (j *sourceImport) earlierPaths(ctx context.Context) (map[string][]forms.Path, error) {
	paths := map[string][]forms.Path{}
	for name, past := range j.pasts {
		for n := 0; name != "" && n < len(past.downloads); n++ {
			then, err := history.OpenDownload(j.work.Repo.Env, past.downloads[n].field, past.downloads[n].Schema)
			if err == nil && then.HasTextKey() {
				err = eachRow(ctx, then.Layout, then.After, func(row *table.Row, _ []byte) error {
					paths[name] = withPath(paths[name], string(row.Column(then.KeyColumns[0]).Bytes()))
					return nil
				})
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return paths, nil
}

// withPath returns some paths and that of a key.
func withPath(paths []forms.Path, key string) []forms.Path {
	if path := forms.PathOf(key); path != "" && !slices.Contains(paths, path) {
		return append(paths, path)
	}
	return paths
}

func (r routing) nameFor(p *part) (string, error) {
	if len(p.paths) == 0 || slices.Contains(r.paths[p.name], p.paths[0]) {
		return p.name, nil
	}
	var namesakes []string
	for _, name := range slices.Sorted(maps.Keys(r.paths)) {
		if slices.Contains(r.paths[name], p.paths[0]) && !r.keepsName(name, p.paths[0]) {
			return name, nil
		}
		if slices.ContainsFunc(r.paths[name], p.paths[0].IsNamesake) {
			namesakes = append(namesakes, name)
		}
	}
	isAsBefore := r.pasts[p.name] == nil && !slices.ContainsFunc(namesakes, func(name string) bool { return !r.keepsName(name, "") })
	if namesakes == nil || isAsBefore || !p.isNumbered && slices.Equal(namesakes, []string{p.name}) {
		return p.name, nil
	}
	return r.askMoved(p, namesakes)
}

// keepsName reports whether the file with an earlier repeat's name has one of its paths, and if a path is given, that one.
func (r routing) keepsName(name string, path forms.Path) bool {
	return slices.ContainsFunc(r.files, func(p *part) bool {
		return p.name == name && len(p.paths) > 0 && slices.Contains(r.paths[name], p.paths[0]) && (path == "" || path == p.paths[0])
	})
}

// askMoved returns the name that the user has chosen for a file with a new path, or else a Question.
func (r routing) askMoved(p *part, namesakes []string) (string, error) {
	q := &Question{Kind: AskRepeat, Why: fmt.Sprintf("the repeat %s is new, and has the name of an earlier one, which may have moved there", p.paths[0])}
	for _, name := range namesakes {
		if r.hasAnswer(answerRepeatIs(p.name, name)) {
			return name, nil
		}
		text := fmt.Sprintf("It is the repeat that was %s, and goes into the same table", r.paths[name][0])
		q.Choices = append(q.Choices, r.choice(text, answerRepeatIs(p.name, name)))
	}
	own := p.name
	for r.pasts[own] != nil || own != p.name && slices.ContainsFunc(r.files, func(other *part) bool { return other.name == own }) {
		own += "_2"
	}
	if r.hasAnswer(answerRepeatIs(p.name, own)) {
		return own, nil
	}
	q.Choices = append(q.Choices, r.choice("It is another repeat, and gets a table of its own", answerRepeatIs(p.name, own)))
	return "", q
}

// noteAbsent finds the earlier repeats that a download lacks, and the empty ones that the user has retired.
func (j *sourceImport) noteAbsent(parts []*part) {
	for _, name := range slices.Sorted(maps.Keys(j.pasts)) {
		at := slices.IndexFunc(parts, func(p *part) bool { return p.name == name })
		switch {
		case at < 0:
			j.lacks = append(j.lacks, name)
		case name != "" && parts[at].isEmpty && j.isRetired(name):
			j.retired = append(j.retired, name)
			j.lacks = append(j.lacks, name)
		}
	}
}

func (j *sourceImport) isRetired(repeat string) bool {
	return j.hasAnswer(answerRetired(repeat)) || slices.Contains(j.pasts[""].last.Retired, repeat)
}
