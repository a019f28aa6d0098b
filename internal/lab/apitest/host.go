package apitest

import (
	"bytes"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/host/s3api"
	"tabletrail/internal/host/single"
)

// Serve starts a server that lasts as long as the test, and returns its URL.
func Serve(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// NewBucket returns an empty store, and the handler that serves it as S3.
func NewBucket(t *testing.T) (*single.Store, http.Handler) {
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_PROFILE"} {
		t.Setenv(name, "")
	}
	store := must.Get(single.Open(t.TempDir()))
	t.Cleanup(func() { must.Do(store.Close()) })
	return store, s3api.New(store, nil)
}

// FilesWith returns the files under a folder that hold some text.
func FilesWith(dir, text string) (paths []string) {
	must.Do(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.HasSuffix(path, ".lock") && bytes.Contains(must.Get(os.ReadFile(path)), []byte(text)) {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}
