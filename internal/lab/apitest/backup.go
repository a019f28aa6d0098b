package apitest

import (
	"io/fs"
	"os"
	"path/filepath"

	"tabletrail/internal/base/must"
)

// CopyHost copies a folder with its files' times, so that no laptop can tell that a host was restored by it.
func CopyHost(to, from string) {
	must.Do(os.CopyFS(to, os.DirFS(from)))
	must.Do(fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		must.Do(err)
		modified := must.Get(entry.Info()).ModTime()
		return os.Chtimes(filepath.Join(to, name), modified, modified)
	}))
}
