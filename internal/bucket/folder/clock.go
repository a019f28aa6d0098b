package folder

import (
	"os"
	"time"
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

func (b *Bucket) timeOfNewFile() (time.Time, error) {
	if err := b.refuseLinks(lockFile); err != nil {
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
