package folder

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tabletrail/internal/bucket"
)

// refuseLinks fails if the way from the remote's folder to name has a link on it.
// Whoever had the stick last would otherwise choose what this laptop reads, writes and deletes.
func (b *Bucket) refuseLinks(name string) error {
	file := b.dir
	for part := range strings.FieldsFuncSeq(name, func(r rune) bool { return r == '/' }) {
		file = filepath.Join(file, part)
		if info, err := os.Lstat(file); err == nil && isLink(file, info) {
			return linkError(file)
		}
	}
	return nil
}

// isLink also knows a junction of Windows, which is one of several kinds of irregular file there.
func isLink(file string, info fs.FileInfo) bool {
	if info.Mode()&(fs.ModeSymlink|fs.ModeIrregular) == 0 {
		return false
	}
	_, err := os.Readlink(file)
	return err == nil
}

func linkError(file string) error {
	return fmt.Errorf("%w: %s is a link, which may lead outside the remote's folder; put what belongs there in its place", bucket.ErrDenied, file)
}
