package folder

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"tabletrail/internal/base/disk"
)

const placeFile = "PLACE"

// A place is what the folder last knew of itself.
type place struct {
	Stamps   []string `json:"stamps"`
	CopiedAt int64    `json:"copied_at"`
}

// CopiedAt returns when the folder was first opened as a copy of another, in Unix milliseconds, or 0 if it is none.
// The files of a copied bucket are new files, and a laptop tells a copy of a survey's home by that.
func (f *Folder) CopiedAt() (int64, error) {
	stamps, err := disk.Stamps(filepath.Join(f.Name(), formatFile))
	if err != nil {
		return 0, err
	}
	var known place
	data, err := f.ReadFile(placeFile)
	if err == nil {
		err = json.Unmarshal(data, &known)
	}
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return 0, err
	case slices.Equal(stamps, known.Stamps):
		return known.CopiedAt, nil
	case err == nil && !slices.ContainsFunc(stamps, func(stamp string) bool { return slices.Contains(known.Stamps, stamp) }):
		known.CopiedAt = time.Now().UnixMilli()
	}
	known.Stamps = stamps
	if data, err = json.Marshal(known); err != nil {
		return 0, err
	}
	return known.CopiedAt, f.Replace(placeFile, data)
}
