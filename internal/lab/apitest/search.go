package apitest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/pack"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// CiphertextOf returns a piece of that of the private cell which a query gives.
func CiphertextOf(db *tabletrail.DB, query string) []byte {
	cell, _ := value.SealedOf(value.Text(fmt.Sprint(One(db.SQL(), query))))
	box, _ := cell.BoxHash()
	r := must.Get(repo.Open(db.Dir(), repo.Options{}))
	defer r.Close()
	ciphertext, _ := chunk.BoxContents(must.Get(r.Store.Get(box)))
	return ciphertext[40:60]
}

// FilesOrPacksWith returns the files under a folder that have any of some needles, as they are or in a pack that lies inside
// them. It goes by no log. A laptop's store compresses its chunks, so there a needle must be noise.
func FilesOrPacksWith(dir string, needles ...[]byte) (paths []string) {
	has := func(data []byte) bool {
		return slices.ContainsFunc(needles, func(needle []byte) bool { return bytes.Contains(data, needle) })
	}
	must.Do(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.HasSuffix(path, ".lock") {
			return err
		}
		data, _ := os.ReadFile(path) // a temporary file may have gone
		if has(data) || slices.ContainsFunc(chunksIn(data), func(c pack.Chunk) bool { return has(c.Data) }) {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

// chunksIn returns those of a file that is a pack, and of each pack in it that follows its length.
func chunksIn(data []byte) []pack.Chunk {
	chunks, _ := pack.Decode(data, pack.Max, "")
	for at := 2; at < len(data); at++ {
		for back := 1; back <= 2 && bytes.HasPrefix(data[at:], []byte("TTPK")); back++ {
			if size, n := binary.Uvarint(data[at-back:]); n == back && at+int(size) <= len(data) {
				inner, _ := pack.Decode(data[at:at+int(size)], pack.Max, "")
				chunks = append(chunks, inner...)
			}
		}
	}
	return chunks
}

// LapseTickets makes the packs of a folder host and of its regions older, so that no cleanup waits for them.
func LapseTickets(host string) {
	must.Do(filepath.WalkDir(host, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.Contains(filepath.ToSlash(path), "/"+format.FilesFolder) {
			return nil //nolint:nilerr // a stick may not have been used yet
		}
		then := must.Get(entry.Info()).ModTime().Add(-6 * format.TicketLife)
		return os.Chtimes(path, then, then)
	}))
}
