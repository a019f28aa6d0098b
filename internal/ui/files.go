package ui

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"tabletrail"
)

// importRequest holds the flags of 'tabletrail import'. It comes in the query, since the body is the file.
type importRequest struct {
	Table, Name, Mode                                  string
	Verbatim, All                                      bool
	Key, Null, Ignore                                  []string
	Types, Columns                                     map[string]string
	Skip                                               []int64
	HeaderLine                                         int64
	Decimal, Dates, Encoding, Separator, Quotes, Sheet string
	Thousands, MissingFiles, Respelled                 string
	// Files is the folder on this laptop in which a FILE column's paths start.
	Files string
	// Rejects is the file on this laptop for the bad rows.
	Rejects string
	Lookups map[string][]string
	// Answers are those of the choices that the person made.
	Answers []tabletrail.Answer
	// Seen is that of the trial. Without it, this is the trial.
	Seen string
}

// asFlag words a setting in the form in which the page's script looks for it.
func asFlag(s tabletrail.Setting) string { return strings.TrimSpace("--" + s.Name + " " + s.Value) }

func (in importRequest) options() (tabletrail.ImportOptions, error) {
	o := tabletrail.ImportOptions{
		Spell: asFlag,
		Name:  in.Name, DryRun: in.Seen == "", Key: in.Key, Types: in.Types, Null: in.Null, Ignore: in.Ignore, Skip: in.Skip,
		Decimal: in.Decimal, Dates: in.Dates, Thousands: in.Thousands, Columns: in.Columns, MissingFiles: in.MissingFiles,
		Encoding: in.Encoding, HeaderLine: in.HeaderLine, Sheet: in.Sheet, Verbatim: in.Verbatim, Quotes: in.Quotes, Respelled: in.Respelled,
		Lookups: in.Lookups,
	}
	mode, ok := map[string]tabletrail.ImportMode{"insert": tabletrail.Insert, "update": tabletrail.Update, "replace": tabletrail.Replace}[in.Mode]
	if !ok {
		return o, fmt.Errorf("%q is not insert, update or replace", in.Mode)
	}
	o.Mode = mode
	if in.Separator != "" {
		if len(in.Separator) > 1 || strings.ContainsAny(in.Separator, "\"\r\n") {
			return o, fmt.Errorf("%q can't be a separator", in.Separator)
		}
		o.Separator = in.Separator[0]
	}
	for _, answer := range in.Answers {
		o.Answer(answer)
	}
	return o, o.Check()
}

type importResult struct {
	*tabletrail.Imported
	// Preview has the first changed rows of a trial. Seen names the tables that it started from, and its counts.
	Preview []tableChanges `json:"preview"`
	Seen    string         `json:"seen"`
	// Like names the table that a file for a new one was probably exported from.
	Like string `json:"like"`
}

// tableLike returns the table that a file says it came from, or else the only one that has just its columns.
func tableLike(before, after *tabletrail.Snapshot, done *tabletrail.Imported) (like string) {
	made, missing := after.Table(done.Table)
	if done.Columns == nil || missing != nil {
		return ""
	}
	if t, err := before.Table(done.ExportOf); err == nil {
		return t.Name
	}
	for _, t := range before.Tables() {
		lacks := func(c tabletrail.Column) bool {
			_, err := t.Position(c.Name)
			return err != nil
		}
		if len(t.Columns) != len(made.Columns) || slices.ContainsFunc(made.Columns, lacks) {
			continue
		}
		if like != "" {
			return ""
		}
		like = t.Name
	}
	return like
}

func (s *Server) importFile(db *tabletrail.DB, w http.ResponseWriter, r *http.Request) error {
	// A browser that is answered before it has sent everything reports a broken connection, and not the answer.
	defer func() { _, _ = io.Copy(io.Discard, r.Body) }()
	var in importRequest
	if err := decode(strings.NewReader(r.URL.Query().Get("options")), &in); err != nil {
		return err
	}
	o, err := in.options()
	if err != nil {
		return err
	}
	o.Files = s.fullPath(in.Files)
	o.Rejects = s.fullPath(in.Rejects)
	var result importResult
	o.Preview = func(done *tabletrail.Imported, before, after *tabletrail.Snapshot) (err error) {
		result.Seen = digest(before.Version(), done.Rows, done.Added, done.Changed, done.Deleted, done.Conflicts, done.Rejected)
		if o.DryRun {
			result.Like = tableLike(before, after, done)
			result.Preview, err = preview(r.Context(), before, after)
		} else if result.Seen != in.Seen {
			err = fmt.Errorf("the tables have changed since the preview, so %w", tabletrail.ErrStale)
		}
		return err
	}
	if in.All {
		result.Imported, err = db.ImportAllFrom(r.Context(), r.Body, o)
	} else {
		result.Imported, err = db.ImportFrom(r.Context(), in.Table, r.Body, o)
	}
	if err == nil {
		reply(w, result, nil)
	}
	return err
}
