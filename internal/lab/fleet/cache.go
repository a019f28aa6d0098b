package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// The work folder:
//
//	data/SURVEY/                     schema.sql and the CSV files
//	cache/BUILD/SURVEY/bucket/       the host's files after the first day
//	cache/BUILD/SURVEY/clone/        a clone of them, to seed laptops from
//	cache/BUILD/SURVEY/earlier-N/    the files that N earlier syncs added or changed
//	part-I-of-N/                     laptops waiting between Prepare and Race
//	run-*/                           one run's scratch
//
// Data and caches appear by rename, so several runs can share the folder.

// pinPrograms copies the programs to scratch, so that a rebuild doesn't change a run under way.
func (r *run) pinPrograms() error {
	pin := func(from, name string) (path, hash string, err error) {
		data, err := os.ReadFile(from)
		if err != nil {
			return "", "", err
		}
		// A process that was forked meanwhile would hold the copy open for writing, and it then could not be run.
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
		path = filepath.Join(r.scratch, name+filepath.Ext(from))
		return path, fmt.Sprintf("%.6x", sha256.Sum256(data)), os.WriteFile(path, data, 0o777)
	}
	var err error
	if r.Program, r.build, err = pin(r.Program, "tabletrail"); err != nil {
		return err
	}
	if r.HostProgram == "" {
		r.HostProgram = r.Program
	} else {
		r.HostProgram, _, err = pin(r.HostProgram, "tabletrail-host")
	}
	return err
}

// cached calls fill to make the folder dir, unless it is there already.
func (r *run) cached(dir string, fill func(draft string) error) error {
	if exists(dir) {
		return nil
	}
	draft, err := os.MkdirTemp(r.scratch, "draft-")
	if err != nil {
		return err
	}
	if err := fill(draft); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(dir), 0o777); err != nil {
		return err
	}
	if err := os.Rename(draft, dir); err != nil && !exists(dir) { // another run may have been quicker
		return err
	}
	return nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// data returns the folder of the survey's files.
func (r *run) data(ctx context.Context) (string, error) {
	dir := filepath.Join(r.Work, "data", r.Survey.String())
	return dir, r.cached(dir, func(draft string) error {
		r.logf("generating %s", r.Survey)
		return r.survey.Write(ctx, draft)
	})
}

// A cache is the folder of what one build made of one survey.
type cache string

func (c cache) bucket() string       { return filepath.Join(string(c), "bucket") }
func (c cache) clone() string        { return filepath.Join(string(c), "clone") }
func (c cache) earlier(n int) string { return filepath.Join(string(c), fmt.Sprint("earlier-", n)) }

func (r *run) cache() cache {
	return cache(filepath.Join(r.Work, "cache", cmp.Or(r.Cache, r.build), r.Survey.String()+r.cacheSuffix()))
}

// firstDayCache returns the cache, after playing the first day if it is missing.
func (r *run) firstDayCache(ctx context.Context) (cache, error) {
	if r.Returner && !r.isOld() {
		return "", fmt.Errorf("the returner needs an old survey: make one with `lab age make WORK/cache/NAME/%s`, and give --work WORK --reuse NAME",
			filepath.Base(string(r.plainCache())))
	}
	if exists(string(r.cache())) {
		return r.cache(), nil
	}
	if r.isOld() {
		return r.cache(), r.adaptOld(ctx)
	}
	result, err := r.firstDay(ctx, Links()["loopback"])
	if err == nil && !result.Correct() {
		err = fmt.Errorf("the first day went wrong: %s", result.Wrong[0])
	}
	return r.cache(), err
}

// filesIn returns the size of each file under dir, by its slash-separated name.
func filesIn(dir string) (map[string]int64, error) {
	sizes := map[string]int64{}
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			sizes[name] = info.Size()
		}
		return err
	})
	return sizes, err
}
