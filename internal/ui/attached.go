package ui

import (
	"cmp"
	"context"
	"errors"
	"io"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"time"

	"tabletrail"
)

// A file in a FILE cell may come from anyone. The browser gets it either as a download, or as a picture of a kind that
// holds no script, and the file's own bytes say which kind it is. Its name decides neither.

// filePolicy keeps a file from running even if it were opened as a page.
const filePolicy = "default-src 'none'; sandbox"

func isPicture(contentType string) bool {
	return slices.Contains([]string{"image/jpeg", "image/png", "image/gif", "image/webp"}, contentType)
}

// attachFile copies the request's body into the database, and answers with its cell.
func attachFile(db *tabletrail.DB, w http.ResponseWriter, r *http.Request) error {
	f, err := db.Attach(r.Context(), r.URL.Query().Get("name"), r.Body)
	if err == nil {
		reply(w, map[string]string{"cell": f.Cell()}, nil)
	}
	return err
}

type fetchedFile struct {
	Picture bool `json:"picture"`
}

// fetchFile puts a file on the laptop.
func fetchFile(ctx context.Context, db *tabletrail.DB, f tabletrail.File) (fetchedFile, error) {
	content, err := db.OpenFile(ctx, f)
	if err != nil {
		return fetchedFile{}, err
	}
	defer content.Close()
	contentType, err := typeOf(content)
	return fetchedFile{Picture: isPicture(contentType)}, err
}

// countFilesHere returns how many of some files this laptop has.
func countFilesHere(_ context.Context, db *tabletrail.DB, in struct{ Files []tabletrail.File }) (here int, err error) {
	for _, f := range in.Files {
		has, err := db.HasFile(f)
		if err != nil {
			return 0, err
		}
		if has {
			here++
		}
	}
	return here, nil
}

func typeOf(content io.ReadSeeker) (string, error) {
	const enough = 512
	start, err := io.ReadAll(io.LimitReader(content, enough))
	if err == nil {
		_, err = content.Seek(0, io.SeekStart)
	}
	return http.DetectContentType(start), err
}

var (
	errNotHere   = errors.New("that file is not on this laptop")
	errNoPicture = errors.New("that file is no picture")
)

// servePicture sends a picture that is on the laptop. It never asks a host, since a grid shows hundreds.
func servePicture(db *tabletrail.DB, w http.ResponseWriter, r *http.Request) error {
	f := fileInPath(r)
	if here, err := db.HasFile(f); !here {
		return cmp.Or(err, errNotHere)
	}
	return serveAttached(db, w, r, func(content io.ReadSeeker) error {
		contentType, err := typeOf(content)
		if err != nil || !isPicture(contentType) {
			return cmp.Or(err, errNoPicture)
		}
		w.Header().Set("Content-Type", contentType)
		return nil
	})
}

// serveSaved sends any file, for the browser to save.
func serveSaved(db *tabletrail.DB, w http.ResponseWriter, r *http.Request) error {
	return serveAttached(db, w, r, func(io.ReadSeeker) error {
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": fileInPath(r).SafeName()}))
		return nil
	})
}

func fileInPath(r *http.Request) tabletrail.File {
	size, _ := strconv.ParseInt(r.PathValue("size"), 10, 64) // no file has a wrong one
	return tabletrail.File{Name: r.URL.Query().Get("name"), Size: size, SHA256: r.PathValue("sha256")}
}

func serveAttached(db *tabletrail.DB, w http.ResponseWriter, r *http.Request, setHeaders func(io.ReadSeeker) error) error {
	content, err := db.OpenFile(r.Context(), fileInPath(r))
	if err != nil {
		return err
	}
	defer content.Close()
	if err := setHeaders(content); err != nil {
		return err
	}
	w.Header().Set("Content-Security-Policy", filePolicy)
	http.ServeContent(w, r, "", time.Time{}, content)
	return nil
}
