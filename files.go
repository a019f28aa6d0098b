package tabletrail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"tabletrail/internal/data/filestore"
	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/extsort"
)

// Files says where the bytes of FILE cells are. What it says of hosts is as of the last Fetch or Sync.
type Files struct {
	// Held are kept whatever happens, since the survey's home may lack them. Cached can be fetched again, and take at
	// most CacheLimit bytes.
	Held       FileCount `json:"held"`
	Cached     FileCount `json:"cached"`
	CacheLimit int64     `json:"cache_limit"`
	// OnHost counts those of each remote.
	OnHost map[string]FileCount `json:"on_host"`
	// Unsent counts the committed files that this copy has yet to get to the survey's home, and FirstUnsent lists some.
	Unsent      FileCount `json:"unsent"`
	FirstUnsent []File    `json:"first_unsent"`
	// Lost counts those that the survey's home had saved, and lacks.
	Lost int `json:"lost"`
}

// mostUnsentListed bounds FirstUnsent.
const mostUnsentListed = 1000

// Files returns where files are. It needs no network.
func (db *DB) Files(ctx context.Context) (*Files, error) {
	w, err := db.repo.View()
	if err != nil {
		return nil, err
	}
	found := &Files{CacheLimit: db.repo.Files.Limit(), OnHost: map[string]FileCount{}, FirstUnsent: []File{}}
	for place, count := range map[filestore.Place]*FileCount{filestore.Held: &found.Held, filestore.Cached: &found.Cached} {
		for f, err := range db.repo.Files.All(place) {
			if err != nil {
				return nil, err
			}
			count.add(f)
		}
	}
	for name := range w.Metadata.Remotes {
		tally, err := ship.OnHost(db.repo, w.Metadata, name)
		if err != nil {
			return nil, err
		}
		found.OnHost[name] = FileCount(tally)
	}
	err = ship.NotAtHome(db.repo, w.Metadata, w.Head.Hash, func(f value.File) {
		found.Unsent.add(f)
		if len(found.FirstUnsent) < mostUnsentListed {
			found.FirstUnsent = append(found.FirstUnsent, fileOf(f))
		}
	})
	if err == nil {
		found.Lost, err = ship.CountLost(db.repo, w.Metadata, w.Metadata.HomeRemote())
	}
	if err != nil {
		return nil, err
	}
	return found, db.nameFiles(ctx, found.FirstUnsent)
}

// nameFiles names those that the copy carries for others, or sends again. A host knows a file by its hash alone, so the
// name comes from a cell. If the working set has none, it is the start of the hash.
func (db *DB) nameFiles(ctx context.Context, files []File) error {
	nameless := map[string]*File{}
	for i, f := range files {
		if f.Name == "" {
			files[i].Name = Hash(f.SHA256).Short()
			nameless[f.SHA256] = &files[i]
		}
	}
	if len(nameless) == 0 {
		return nil
	}
	return db.eachFile(ctx, func(cell value.File) {
		if f := nameless[fileOf(cell).SHA256]; f != nil {
			f.Name = cell.Name
		}
	})
}

// eachFile passes each file of the working set to use, once.
func (db *DB) eachFile(ctx context.Context, use func(value.File)) error {
	return db.withFiles(ctx, FileSelection{}, func(files iter.Seq2[value.File, error]) error {
		for f, err := range files {
			if err != nil {
				return err
			}
			use(f)
		}
		return nil
	})
}

func (c *FileCount) add(f value.File) { (*ship.Tally)(c).Add(f) }

// A FileSelection picks the files in some rows. The zero value picks all of the working set's.
type FileSelection struct {
	// Table is a table or a view, and Where an SQL condition on its rows.
	Table, Where string
	// At is a revision to read in place of the working set.
	At string
}

// A FileStanding says where one file is.
type FileStanding struct {
	File
	// Here means that this copy has it, and OnHost that the survey's home is known to. Lost means that the home had it once.
	Here   bool `json:"here"`
	OnHost bool `json:"on_host"`
	Lost   bool `json:"lost"`
}

// ListFiles passes each selected file to found, once, in order of hash. It needs no network.
func (db *DB) ListFiles(ctx context.Context, selection FileSelection, found func(FileStanding) error) error {
	notes, err := db.repo.Metadata()
	if err != nil {
		return err
	}
	return db.withFiles(ctx, selection, func(files iter.Seq2[value.File, error]) error {
		return ship.Survey(db.repo, notes, files, func(s ship.Standing) error {
			return found(FileStanding{File: fileOf(s.File), Here: s.Here, OnHost: s.AtHome, Lost: s.Lost})
		})
	})
}

// FetchedFiles is what FetchFiles did.
type FetchedFiles struct {
	// Here were on this copy already. NotSent are on no host yet, and Failed could not be fetched for another reason.
	Fetched FileCount `json:"fetched"`
	Here    FileCount `json:"here"`
	NotSent FileCount `json:"not_sent"`
	Failed  FileCount `json:"failed"`
}

// FetchFiles puts the selected files in the cache, as for a trip. It refuses if they would not all fit. If some fail,
// it fetches the rest, and returns its result beside the first one's error.
func (db *DB) FetchFiles(ctx context.Context, selection FileSelection) (result FetchedFiles, err error) {
	err = db.withFiles(ctx, selection, func(files iter.Seq2[value.File, error]) error {
		done, err := db.fetcher().FetchAll(ctx, files)
		result = FetchedFiles{Fetched: FileCount(done.New), Here: FileCount(done.Here), NotSent: FileCount(done.NotSent), Failed: FileCount(done.Failed)}
		return errors.Join(err, done.Failure)
	})
	return result, err
}

// DropFiles removes the selected files from the cache, and with the zero selection empties it. It never removes one
// that the survey's home may lack.
func (db *DB) DropFiles(ctx context.Context, selection FileSelection) (dropped FileCount, err error) {
	drop := func(files iter.Seq2[value.File, error]) error {
		tally, err := ship.Drop(db.repo, files)
		dropped = FileCount(tally)
		return err
	}
	if home, err := db.emptiedHome(); home != "" || err != nil {
		return dropped, cmp.Or(err, fmt.Errorf("the home's folder %s is empty, so this laptop may have the only copy of some files: plug its drive in, or recover it", home))
	}
	if err := ship.Claim(ctx, db.repo, repo.WholeHistory); err != nil {
		return dropped, err
	}
	if err := db.repo.ReleaseFiles(ctx); err != nil {
		return dropped, err
	}
	if selection == (FileSelection{}) {
		err = drop(db.repo.Files.All(filestore.Cached))
	} else {
		err = db.withFiles(ctx, selection, drop)
	}
	return dropped, err
}

// mayEvict reports whether a full cache may drop files. It may not while it may have the only copy of some.
func (db *DB) mayEvict() bool {
	if home, err := db.emptiedHome(); home != "" || err != nil {
		return false
	}
	notes, err := db.repo.Metadata()
	return err == nil && notes.RemoteWithLosses() == ""
}

// withFiles passes the selected files to use, each once. The sequence is kept outside memory, and may be read again.
func (db *DB) withFiles(ctx context.Context, selection FileSelection, use func(iter.Seq2[value.File, error]) error) error {
	const sortMemory = 16 << 20
	queries, err := db.fileQueries(ctx, selection)
	if err != nil {
		return err
	}
	sorter := extsort.New(db.TempDir(), sortMemory)
	defer sorter.Close()
	session := query.NewSession(db.repo, query.Options{At: selection.At, ReadOnly: true})
	defer session.Close()
	for _, sql := range queries {
		if _, err := session.Run(ctx, sql, func(rows *query.Rows) error { return addFiles(sorter, rows) }); err != nil {
			return err
		}
	}
	return use(func(yield func(value.File, error) bool) {
		var last value.File
		for entry, err := range sorter.Sorted() {
			f, _ := value.FileOf(value.TextBytes(entry.Value)) // only such were added
			if (err != nil || f.Sum != last.Sum) && !yield(f, err) {
				return
			}
			last = f
		}
	})
}

func (db *DB) fileQueries(ctx context.Context, selection FileSelection) (queries []string, err error) {
	from := func(name string) string { return "SELECT * FROM " + sqltext.Quote(name) }
	switch {
	case selection.Table != "" && selection.Where != "":
		return []string{from(selection.Table) + " WHERE (" + selection.Where + "\n)"}, nil
	case selection.Table != "":
		return []string{from(selection.Table)}, nil
	case selection.Where != "":
		return nil, errors.New("a condition needs a table")
	}
	w, err := db.repo.View()
	if err != nil {
		return nil, err
	}
	data, err := w.DataAt(ctx, selection.At)
	if err != nil {
		return nil, err
	}
	for _, t := range data.Catalog.Tables {
		if len(t.ColumnsOf(value.KindFile)) > 0 {
			queries = append(queries, from(t.Name))
		}
	}
	return queries, nil
}

func addFiles(sorter *extsort.Sorter, rows *query.Rows) error {
	var columns []int
	for i, c := range rows.Columns() {
		if c.Type.Kind == value.KindFile {
			columns = append(columns, i)
		}
	}
	if len(columns) == 0 {
		return errors.New("the table has no FILE column")
	}
	for rows.Next() {
		for _, i := range columns {
			cell := rows.Values()[i]
			if f, ok := value.FileOf(cell); ok {
				if err := sorter.Add(f.Sum[:], cell.Bytes()); err != nil {
					return err
				}
			}
		}
	}
	return rows.Err()
}
