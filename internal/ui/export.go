package ui

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"mime"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"tabletrail"
)

// downloadWait is how long an exported file waits for the browser to ask for it.
const downloadWait = time.Minute

// An exportRequest asks for All tables, the rows of a Query, or one Table, in a file with a Name. With Files, that goes in
// a zip archive, beside a folder of the FILE cells' files. Plain leaves out the column trail_row, and Reveal writes private values.
type exportRequest struct {
	Table, Query, Name        string
	All, Files, Plain, Reveal bool
}

func (in exportRequest) savedAs() string {
	name := filepath.Base(in.Name)
	if in.Files {
		return strings.TrimSuffix(name, filepath.Ext(name)) + ".zip"
	}
	return name
}

func (in exportRequest) write(ctx context.Context, db *tabletrail.DB, to io.Writer) (*tabletrail.Exported, error) {
	o := tabletrail.ExportOptions{Name: filepath.Base(in.Name), Plain: in.Plain, Reveal: in.Reveal, Spell: asFlag}
	switch {
	case in.Files:
		return in.writeArchive(ctx, db, to)
	case in.All:
		return db.ExportAllTo(ctx, to, o)
	case in.Query != "":
		return db.ExportQueryTo(ctx, in.Query, to, o)
	default:
		return db.ExportTo(ctx, in.Table, to, o)
	}
}

func (in exportRequest) writeArchive(ctx context.Context, db *tabletrail.DB, to io.Writer) (done *tabletrail.Exported, err error) {
	dir, err := os.MkdirTemp(db.TempDir(), "export")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, tabletrail.File{Name: in.Name}.SafeName())
	o := tabletrail.ExportOptions{Files: true, Plain: in.Plain, Reveal: in.Reveal, Spell: asFlag}
	switch {
	case in.All:
		done, err = db.ExportAll(ctx, path, o)
	case in.Query != "":
		done, err = db.ExportQuery(ctx, in.Query, path, o)
	default:
		done, err = db.Export(ctx, in.Table, path, o)
	}
	if err != nil {
		return nil, err
	}
	archive := zip.NewWriter(to)
	archive.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) { return flate.NewWriter(w, flate.BestSpeed) })
	return done, errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close())
}

type exported struct {
	*tabletrail.Exported
	Name string `json:"name"`
	// Address is where the browser gets the file, once.
	Address string `json:"address"`
}

// A download is an exported file that the browser has yet to fetch. sent is closed once it has.
type download struct {
	file io.ReadSeeker
	name string
	sent chan struct{}
}

// downloads hand exported files to the browser, which saves them straight to disk. A script could not hold a whole survey.
type downloads struct{ waiting sync.Map }

// exporter returns the call that exports. It writes the whole file first, so that a failure can't leave the person with half of
// one. After its answer it stays until the file has been fetched, since the file's folder lasts only while the database is in use.
func (d *downloads) exporter(lifetime context.Context) func(*tabletrail.DB, http.ResponseWriter, *http.Request) error {
	return func(db *tabletrail.DB, w http.ResponseWriter, r *http.Request) error {
		var in exportRequest
		if err := decode(http.MaxBytesReader(w, r.Body, maxRequest), &in); err != nil {
			return err
		}
		file, err := os.CreateTemp(db.TempDir(), "export")
		if err != nil {
			return err
		}
		defer os.Remove(file.Name())
		defer file.Close()
		done, err := in.write(r.Context(), db, file)
		if err != nil {
			return err
		}
		id := rand.Text()
		answer, err := json.Marshal(exported{done, in.savedAs(), "download/" + id})
		if err != nil {
			return err
		}
		offered := &download{file: file, name: in.savedAs(), sent: make(chan struct{})}
		d.waiting.Store(id, offered)
		answerAndStay(w, answer)
		select {
		case <-offered.sent:
		case <-time.After(downloadWait):
		case <-lifetime.Done():
		}
		if _, unasked := d.waiting.LoadAndDelete(id); !unasked {
			<-offered.sent
		}
		return nil
	}
}

// offer returns the address at which the browser gets a small file, once.
func (d *downloads) offer(name string, content []byte) string {
	id := rand.Text()
	d.waiting.Store(id, &download{file: bytes.NewReader(content), name: name, sent: make(chan struct{})})
	time.AfterFunc(downloadWait, func() { d.waiting.Delete(id) })
	return "download/" + id
}

// answerAndStay sends a whole answer although its handler goes on, and keeps the browser from waiting behind that on the same connection.
func answerAndStay(w http.ResponseWriter, answer []byte) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(answer)))
	w.Header().Set("Connection", "close")
	_, _ = w.Write(answer) // if the browser has left, the file's time runs out
	_ = http.NewResponseController(w).Flush()
}

func (d *downloads) serve(w http.ResponseWriter, r *http.Request) {
	found, ok := d.waiting.LoadAndDelete(r.PathValue("id"))
	if !ok {
		http.Error(w, "That file is gone. Export it again.", http.StatusNotFound)
		return
	}
	offered := found.(*download)
	defer close(offered.sent)
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": offered.name}))
	http.ServeContent(w, r, "", time.Time{}, offered.file) // its length tells the browser if it is cut short
}
