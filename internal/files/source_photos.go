package files

import (
	"context"
	"io/fs"
	"os"
	"slices"
	"strings"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/forms"
	"tabletrail/internal/files/grid"
)

// findKoboMedia returns nil unless the download is Kobo's, and its folder of files has the zip's.
func (j *sourceImport) findKoboMedia(ctx context.Context) (*forms.Media, error) {
	form := j.parts[0]
	if j.Files == "" || !isKoboForm(form.feed.headings) {
		return nil, nil
	}
	media := forms.FindMedia(os.DirFS(j.Files), j.givenFiles() != "")
	if media == nil {
		return nil, nil
	}
	asWritten := *form.sheet.File
	asWritten.Names = form.feed.headings[:form.feed.width]
	return media, eachText(ctx, &asWritten, []string{koboID, koboUUID, "meta/rootUuid", "meta/deprecatedID"}, func(_ int64, texts []string) {
		media.Add(texts[0], texts[1:]...)
	})
}

// locatePhotos gives the cells of the part's FILE columns the paths of their files among Kobo's media.
func (im *importer) locatePhotos(ctx context.Context) error {
	s, f := im.sheet, im.feed
	var photos []int
	for at, i := range s.places[:f.width] {
		if i >= 0 && im.table.Columns[i].Type.Kind == value.KindFile {
			photos = append(photos, at)
		}
	}
	key := slices.Index(f.headings[:f.width], ownKey(f.headings))
	if photos == nil || key < 0 {
		return nil
	}
	media, err := f.source.findKoboMedia(ctx)
	if media == nil || err != nil {
		return err
	}
	strays, err := im.findStrays(ctx, media, photos)
	s.Scan = withCells(s.File, func(cells []grid.Cell) {
		submission, _, _ := strings.Cut(forms.Text(cells[key].Value), "/")
		for _, at := range photos {
			name := forms.Text(cells[at].Value)
			if path := media.Own(submission, name); path != "" {
				cells[at].Value = value.Text(path)
			} else if path := strays[name]; path != "" {
				cells[at].Value = value.Text(path)
			}
		}
	}).Scan
	return err
}

// findStrays returns the paths of the files that are in no submission's own folder, by name. Just one cell may name each.
func (im *importer) findStrays(ctx context.Context, media *forms.Media, photos []int) (map[string]string, error) {
	var headings []string
	for _, at := range photos {
		headings = append(headings, im.sheet.Names[at])
	}
	strays := map[string]string{}
	err := eachText(ctx, im.sheet.File, headings, func(_ int64, names []string) {
		for _, name := range names {
			_, isNamedTwice := strays[name]
			if path := media.Stray(name); path != "" {
				if _, err := fs.Stat(os.DirFS(im.Files), name); isNamedTwice || err == nil { // the top of the folder comes first
					path = ""
				}
				strays[name] = path
			}
		}
	})
	return strays, err
}

// withCells returns a file whose rows are copies of another's, which change has been given.
func withCells(f *grid.File, change func(cells []grid.Cell)) *grid.File {
	changed, scan := *f, f.Scan
	changed.Scan = func(ctx context.Context, start func() grid.Visitor) error {
		return scan(ctx, func() grid.Visitor {
			visit := start()
			var row []grid.Cell
			return func(line int64, cells []grid.Cell) error {
				row = append(row[:0], cells...)
				change(row)
				return visit(line, row)
			}
		})
	}
	return &changed
}
