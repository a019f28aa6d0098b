package tabletrail

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"tabletrail/internal/repo"
)

// Configure sets "user.name" and "user.email", which sign this copy's commits, and "files.cache", the megabytes of
// fetched files that it keeps, all or nothing. An empty text removes a setting.
func (db *DB) Configure(settings map[string]string) error {
	if err := checkSettings(settings); err != nil {
		return err
	}
	err := db.repo.ChangeMetadata(func(n *repo.Metadata) error {
		applySettings(n, settings)
		return nil
	})
	if _, resized := settings[repo.CacheSetting]; resized && err == nil {
		return db.repo.Files.Trim()
	}
	return err
}

func checkSettings(settings map[string]string) error {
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

func applySettings(n *repo.Metadata, settings map[string]string) {
	for name, text := range settings {
		n.Config[name] = text
		if text == "" {
			delete(n.Config, name)
		}
	}
}

// Config returns the settings that are set. Unlike State, it also works on a clone that was cut short.
func (db *DB) Config() (map[string]string, error) {
	notes, err := db.repo.Metadata()
	if err != nil {
		return nil, err
	}
	return maps.Clone(notes.Config), nil
}

// Author returns who signs new commits: the DB's Author, else TABLETRAIL_AUTHOR, else the settings, else the login name.
func (s *State) Author() (string, error) {
	who, err := s.db.sign(s.work)
	return who.Author, err
}

// HasName reports whether that is anybody's name, and not just a login which many people have, such as root.
func (s *State) HasName() bool {
	who, _ := s.db.sign(s.work) // an error is about the date
	return !who.Nameless
}

// self returns the author, with the earlier addresses that this copy has committed with.
func (s *State) self() (repo.Self, error) {
	author, err := s.Author()
	return s.work.Metadata.Self(author), err
}
