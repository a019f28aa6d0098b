package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A SyncedError says that a folder is kept by a file-syncing service, such as Dropbox. Each machine then changes its
// own copy under its own locks, and the service keeps one machine's version of each file.
type SyncedError struct {
	Dir, Service string
}

func (e *SyncedError) Error() string {
	return fmt.Sprintf("%s is kept by %s, where each machine changes its own copy and commits would be lost", e.Dir, e.Service)
}

// A sign is a name or a part of a path that shows which service keeps a folder.
type sign struct{ text, service string }

// markers are what services leave at the top of the folder that they keep.
var markers = []sign{
	{".dropbox.cache", "Dropbox"},
	{".maestral.cache", "Dropbox"},
	{".849C9593-D756-4E56-8D6E-42412F2A707B", "OneDrive"},
	{".tmp.drivedownload", "Google Drive"},
	{".tmp.driveupload", "Google Drive"},
	{".shortcut-targets-by-id", "Google Drive"},
	{".stfolder", "Syncthing"},
	{".nextcloudsync.log", "Nextcloud"},
	{".owncloudsync.log", "ownCloud"},
	{".sync/IgnoreList", "Resilio Sync"},
	{".SynologyWorkingDirectory", "Synology Drive"},
	{".megaignore", "MEGA"},
}

// places are parts of a path, in lower case.
var places = []sign{
	{"/library/mobile documents/", "iCloud Drive"},
	{"/iclouddrive/", "iCloud Drive"},
	{"/library/cloudstorage/", "a cloud drive"},
	{":/my drive/", "Google Drive"},
	{":/shared drives/", "Google Drive"},
}

func checkUnsynced(dir string) error {
	if service := syncService(resolve(dir)); service != "" {
		return &SyncedError{Dir: dir, Service: service}
	}
	return nil
}

func syncService(dir string) string {
	folded := foldPath(dir)
	for _, place := range places {
		if strings.Contains(folded, place.text) {
			return place.service
		}
	}
	for _, top := range foldersOfClients() {
		if strings.HasPrefix(folded, foldPath(resolve(top.text))) {
			return top.service
		}
	}
	for {
		if service := serviceAt(dir); service != "" {
			return service
		}
		if dir == filepath.Dir(dir) {
			return ""
		}
		dir = filepath.Dir(dir)
	}
}

// serviceAt names the service whose top folder is dir.
func serviceAt(dir string) string {
	for _, marker := range markers {
		if _, err := os.Lstat(filepath.Join(dir, marker.text)); err == nil {
			return marker.service
		}
	}
	if hasSyncDatabase(dir) {
		return "Nextcloud or ownCloud"
	}
	// A folder of this name only holds Dropbox's settings, and is in everyone's home.
	if info, err := os.Lstat(filepath.Join(dir, ".dropbox")); err == nil && !info.IsDir() {
		return "Dropbox"
	}
	// When iCloud keeps a Mac's Desktop and Documents, they stay where they are, and its own folder links to them.
	if name := filepath.Base(dir); name == "Desktop" || name == "Documents" {
		link := filepath.Join(filepath.Dir(dir), "Library", "Mobile Documents", "com~apple~CloudDocs", name)
		if resolve(link) == dir {
			return "iCloud Drive"
		}
	}
	return ""
}

// hasSyncDatabase looks for the file in which the clients of Nextcloud and ownCloud keep their state. Its name has a
// hash in it, so that takes a listing, of which it reads only so much that a huge folder doesn't slow every command.
func hasSyncDatabase(dir string) bool {
	const mostNames = 2000
	f, err := os.Open(dir)
	if err != nil {
		return false
	}
	defer f.Close()
	names, _ := f.Readdirnames(mostNames) // what can't be listed shows no sign
	return slices.ContainsFunc(names, isSyncDatabase)
}

// isSyncDatabase recognises .sync_HASH.db and its older forms.
func isSyncDatabase(name string) bool {
	rest, isDatabase := strings.CutSuffix(name, ".db")
	prefix, hash, _ := strings.Cut(rest, "sync_")
	if !isDatabase || hash == "" {
		return false
	}
	isHash := strings.Trim(hash, "0123456789abcdef") == ""
	return (prefix == "." || prefix == "._") && (isHash || hash == "journal") || name == ".csync_journal.db"
}

// resolve makes a path absolute, and follows the links in as much of it as exists.
func resolve(path string) string {
	if absolute, err := filepath.Abs(path); err == nil {
		path = absolute
	}
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolve(parent), filepath.Base(path))
	}
	return path
}

// foldPath spells a folder's path so that it can be compared as Windows and macOS do.
func foldPath(dir string) string {
	return strings.TrimSuffix(strings.ToLower(filepath.ToSlash(dir)), "/") + "/"
}
