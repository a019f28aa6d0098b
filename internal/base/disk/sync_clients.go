package disk

import (
	"cmp"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// quietClients leave no mark in the folder that they keep. Each is known by its settings. Both paths are in the user's own folder.
var quietClients = []struct{ settings, folder, service string }{
	{".config/Insync", "Insync", "Insync"},
	{".config/yandex-disk", "Yandex.Disk", "Yandex Disk"},
	{".ccnet", "Seafile", "Seafile"},
	{"ccnet", "Seafile", "Seafile"},
	{"AppData/Local/Box", "Box", "Box"},
	{"AppData/Local/Box Sync", "Box Sync", "Box"},
}

// foldersOfClients returns the folders that this user's syncing programs are set to keep.
func foldersOfClients() []sign {
	var kept []sign
	for _, variable := range []string{"OneDrive", "OneDriveCommercial", "OneDriveConsumer"} {
		if top := os.Getenv(variable); top != "" {
			kept = append(kept, sign{top, "OneDrive"})
		}
	}
	home, err := os.UserHomeDir()
	if err != nil {
		return kept
	}
	for _, client := range quietClients {
		if _, err := os.Stat(filepath.Join(home, client.settings)); err == nil {
			kept = append(kept, sign{filepath.Join(home, client.folder), client.service})
		}
	}
	return append(kept, oneDrivesOnLinux(home)...)
}

// oneDrivesOnLinux returns the folder of each account of the program onedrive.
func oneDrivesOnLinux(home string) []sign {
	var kept []sign
	usual := filepath.Join(home, ".config")
	chosen := cmp.Or(os.Getenv("XDG_CONFIG_HOME"), usual)
	for _, pattern := range []string{usual + "/onedrive*", chosen + "/onedrive*", chosen + "/onedrive/accounts/*"} {
		accounts, _ := filepath.Glob(pattern) // a path that is no pattern shows no sign
		for _, account := range accounts {
			kept = append(kept, sign{oneDriveOf(account, home), "OneDrive"})
		}
	}
	return kept
}

func oneDriveOf(account, home string) string {
	config, _ := os.ReadFile(filepath.Join(account, "config")) // without one the default holds
	setting := regexp.MustCompile(`(?m)^\s*sync_dir\s*=\s*"([^"]+)"`).FindSubmatch(config)
	if setting == nil {
		return filepath.Join(home, "OneDrive")
	}
	dir := string(setting[1])
	if filepath.IsAbs(dir) {
		return dir
	}
	return filepath.Join(home, strings.TrimPrefix(dir, "~"))
}
