package files

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/repo"
)

// stampOf returns what changes when a file is saved, or "" if there is no such file or it can't be read. For a small
// file that is its content, since a memory stick keeps times only to two seconds.
func stampOf(path string) string {
	const mostRead = 2 << 20
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return ""
	}
	if log, err := os.Stat(path + "-wal"); err == nil && log.Size() > 0 { // an SQLite file with changes beside it
		return ""
	}
	if info.Size() > mostRead {
		return timeStamp(info)
	}
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	sum := sha256.New()
	if _, err := io.Copy(sum, file); err != nil {
		return ""
	}
	return fmt.Sprintf("%x", sum.Sum(nil)[:sumSize])
}

// timeStamp is the stamp of a large file, and of any file in format 1.
func timeStamp(info os.FileInfo) string {
	return fmt.Sprint(info.Size(), "@", info.ModTime().UnixNano())
}

// isSafeToLose reports whether the database has all that a file holds: it is empty, or it has not been saved since it
// was exported or wholly imported, and none of its rows has been thrown away.
func isSafeToLose(ctx context.Context, r *repo.Repo, path, stamp string) (bool, error) {
	info, err := os.Stat(path)
	if err != nil || info.Size() == 0 || stamp == "" {
		return os.IsNotExist(err) || err == nil && info.Size() == 0, nil
	}
	w, err := r.View()
	if err != nil {
		return false, err
	}
	records, err := origin.Recall(w.Metadata)
	if err != nil {
		return false, err
	}
	record := records.AtPath(path).Last(func(r *origin.Record) bool {
		return r.Format1 == nil && (r.Stamp == stamp || r.Stamp == timeStamp(info))
	})
	if record == nil {
		return false, nil
	}
	return record.IsHeld(ctx, w)
}

func asideName(path string) string {
	extension := filepath.Ext(path)
	return strings.TrimSuffix(path, extension) + "-edited-" + origin.NewID() + extension
}

// setAside keeps an export, which has the stamp next, from destroying anyone's work. Unless the file at path is safe to
// lose, it is given another name, which is returned.
func setAside(ctx context.Context, r *repo.Repo, path, next string) (aside string, err error) {
	stamp := stampOf(path)
	if stamp == next && stamp != "" && !strings.Contains(stamp, "@") { // it has the same content
		return "", nil
	}
	safe, err := isSafeToLose(ctx, r, path, stamp)
	if err != nil || safe {
		return "", err
	}
	aside = asideName(path)
	if err := os.Rename(path, aside); err != nil {
		return "", fmt.Errorf("%s may hold work that is not in the database, and can't be moved (is it open in another program?): %w", path, err)
	}
	if err := disk.SyncMove(disk.OS, path, aside); !errors.Is(err, os.ErrPermission) { // a drop box can't be opened
		return aside, err
	}
	return aside, nil
}
