package folder

import (
	"os"
	"strconv"
	"strings"
	"time"

	"tabletrail/internal/base/disk"
)

// coarsestTime is how far a file system may round a file's time, as FAT does.
const coarsestTime = 2 * time.Second

// Now returns the time by the clock of the machine that has a folder, which dates each new file there. It is this
// machine's time if that agrees, or if no file can be made.
func Now(dir string) time.Time {
	before := time.Now()
	made, err := (&Bucket{dir: dir}).timeOfNewFile()
	after := time.Now()
	if err != nil || made.After(before.Add(-coarsestTime)) && made.Before(after.Add(coarsestTime)) {
		return after
	}
	return made
}

// seenPrefix starts the name of an empty file in workDir. The rest is a Unix time at which a laptop used the folder.
const seenPrefix = "seen-"

// Advance notes in a folder that a Unix time has come, and returns the latest that is noted. So a drive, which has only
// the clocks of the laptops that it meets, can show that one is behind. A folder that can't be written to notes nothing.
func Advance(dir string, to int64) int64 {
	b := &Bucket{dir: dir}
	if b.refuseLinks(lockName) != nil {
		return to
	}
	entries, _ := os.ReadDir(b.path(workDir))
	var latest int64
	var earlier []string
	for _, e := range entries {
		digits, isNote := strings.CutPrefix(e.Name(), seenPrefix)
		if at, err := strconv.ParseInt(digits, 10, 64); isNote && err == nil {
			latest = max(latest, at)
			earlier = append(earlier, b.path(workDir+"/"+e.Name()))
		}
	}
	if latest >= to {
		return latest
	}
	note := b.path(workDir + "/" + seenPrefix + strconv.FormatInt(to, 10))
	if disk.WriteNew(disk.OS, note, disk.Bytes(nil)) == nil && disk.OS.SyncDir(b.path(workDir)) == nil {
		for _, file := range earlier {
			_ = os.Remove(file) // or else the next laptop does
		}
	}
	return to
}

func (b *Bucket) timeOfNewFile() (time.Time, error) {
	if err := b.refuseLinks(lockName); err != nil {
		return time.Time{}, err
	}
	f, err := os.CreateTemp(b.path(workDir), tempPrefix)
	if err != nil {
		return time.Time{}, err
	}
	info, err := f.Stat()
	_ = f.Close()
	_ = os.Remove(f.Name()) // or else a later sweep does
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}
