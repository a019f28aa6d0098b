package laptop

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"tabletrail/internal/repo"
)

// WatchSetting is "on" if the page watches this copy.
const WatchSetting = "page.watch"

// Configure sets "user.name" and "user.email", which sign this copy's commits, and "files.cache", the megabytes of fetched
// files that it keeps, all or nothing.
func (l *Laptop) Configure(settings map[string]string) error {
	if err := CheckSettings(settings); err != nil {
		return err
	}
	if err := l.requireStillAdmitted(settings); err != nil {
		return err
	}
	err := l.Repo.ChangeMetadata(func(n *repo.Metadata) error {
		ApplySettings(n, settings)
		return nil
	})
	if _, resized := settings[repo.CacheSetting]; resized && err == nil {
		return l.Repo.Files.Trim()
	}
	return err
}

// CheckSettings refuses a name that is no setting's, and a text that doesn't suit its setting.
func CheckSettings(settings map[string]string) error {
	for name, text := range settings {
		if megabytes, err := strconv.ParseInt(text, 10, 32); name == repo.CacheSetting && text != "" && (err != nil || megabytes < 1) {
			return fmt.Errorf("%s is a whole number of megabytes, such as 5000, and not %.40q", name, text)
		}
		if name == WatchSetting && !slices.Contains([]string{"", "on", "off"}, text) {
			return fmt.Errorf("%s is on or off, and not %.40q", name, text)
		}
		if !slices.Contains([]string{"user.name", "user.email", repo.CacheSetting, WatchSetting}, name) {
			return fmt.Errorf("there is no setting %s, only user.name, user.email, %s and %s", name, repo.CacheSetting, WatchSetting)
		}
		if strings.ContainsFunc(text, func(r rune) bool { return r == '<' || r == '>' || unicode.In(r, unicode.Cc, unicode.Bidi_Control) }) {
			return fmt.Errorf("%s can't hold a control character, < or >; the name and the address are set apart", name)
		}
	}
	return nil
}

// ApplySettings stores settings that have been checked. An empty text removes one.
func ApplySettings(n *repo.Metadata, settings map[string]string) {
	for name, text := range settings {
		n.Config[name] = text
		if text == "" {
			delete(n.Config, name)
		}
	}
}
