package disk

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
)

// lay makes a folder, or an empty file if the name doesn't end in a slash.
func lay(top, name string) {
	path := filepath.Join(top, name)
	if strings.HasSuffix(name, "/") {
		must.Do(os.MkdirAll(path, 0o777))
		return
	}
	must.Do(os.MkdirAll(filepath.Dir(path), 0o777))
	must.Do(os.WriteFile(path, nil, 0o666))
}

func wantService(t *testing.T, dir, want string) {
	t.Helper()
	got := ""
	if synced, ok := errors.AsType[*SyncedError](OS.CheckUnsynced(dir)); ok {
		got = synced.Service
	}
	if got != want {
		t.Errorf("%s is kept by %q, want %q", dir, got, want)
	}
}

func TestSyncedFoldersAreRecognised(t *testing.T) {
	for _, c := range []struct{ laid, dir, want string }{
		{"box/.dropbox.cache/", "box", "Dropbox"},
		{"box/.dropbox", "box/not/made/yet", "Dropbox"},
		{".dropbox/", "survey", ""},
		{"box/.dropbox.cache/", "boxes", ""},
		{"share/.stfolder/", "share/survey", "Syncthing"},
		{"cloud/.sync/IgnoreList", "cloud/survey", "Resilio Sync"},
		{"cloud/.sync_4a3f09c1d2e7.db", "cloud/field/survey", "Nextcloud or ownCloud"},
		{"cloud/._sync_4a3f09c1d2e7.db", "cloud/survey", "Nextcloud or ownCloud"},
		{"cloud/.sync_journal.db", "cloud/survey", "Nextcloud or ownCloud"},
		{"cloud/.csync_journal.db", "cloud/survey", "Nextcloud or ownCloud"},
		{"cloud/.sync_4a3f09c1d2e7.db", "beside/survey", ""},
		{"work/sync_2024.db", "work/survey", ""},
		{"work/.sync_notes.db", "work/survey", ""},
		{"work/.sync_.db", "work/survey", ""},
		{"Documents/", "Documents/survey", ""},
		{"Library/", "Library/CloudStorage/Box-Box/survey", "a cloud drive"},
		{"Library/", "library/mobile documents/survey", "iCloud Drive"},
	} {
		top := t.TempDir()
		lay(top, c.laid)
		wantService(t, filepath.Join(top, c.dir), c.want)
	}
}

func TestEveryOneDriveAccountIsRecognised(t *testing.T) {
	for _, variable := range []string{"OneDrive", "OneDriveCommercial", "OneDriveConsumer"} {
		top := t.TempDir()
		t.Setenv(variable, filepath.Join(top, "OneDrive - Trust")+string(filepath.Separator))
		wantService(t, filepath.Join(top, "onedrive - trust", "survey"), "OneDrive")
		wantService(t, filepath.Join(top, "OneDrive - Trust 2"), "")
	}
}

func TestLinksIntoSyncedFoldersAreFollowed(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("only an administrator can make a link")
	}
	top := must.Get(filepath.EvalSymlinks(t.TempDir()))
	lay(top, "box/.dropbox.cache/")
	lay(top, "box/work/")
	must.Do(os.Symlink(filepath.Join(top, "box/work"), filepath.Join(top, "shortcut")))
	t.Chdir(top)
	wantService(t, "shortcut/new/survey", "Dropbox")

	const iCloud = "Library/Mobile Documents/com~apple~CloudDocs/"
	lay(top, "Documents/")
	lay(top, iCloud)
	must.Do(os.Symlink(filepath.Join(top, "Documents"), iCloud+"Documents"))
	wantService(t, "Documents/survey", "iCloud Drive")
}

func TestClientsThatLeaveNoMarkAreKnownByTheirSettings(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	t.Setenv("USERPROFILE", home)
	wantService(t, filepath.Join(home, "OneDrive", "survey"), "")

	lay(home, ".ccnet/")
	lay(home, ".config/onedrive/")
	lay(home, ".config/onedrive-work/")
	must.Do(os.WriteFile(filepath.Join(home, ".config/onedrive-work/config"), []byte("# sync_dir = \"~/field\"\nsync_dir = \"~/work\"\n"), 0o666))
	for dir, want := range map[string]string{"OneDrive": "OneDrive", "work": "OneDrive", "Seafile": "Seafile", "field": ""} {
		wantService(t, filepath.Join(home, dir, "survey"), want)
	}
}
