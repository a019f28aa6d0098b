package laptop

import (
	"os"
	"path/filepath"
	"slices"

	"tabletrail/internal/base/userdir"
	"tabletrail/internal/repo"
)

const (
	surveysFile = "surveys"
	mostSurveys = 30
)

// Remembered returns the folders of the databases that this user has called Remember for, the latest first.
func Remembered() []string {
	return slices.DeleteFunc(remembered(), func(dir string) bool {
		_, err := os.Stat(filepath.Join(dir, repo.Folder))
		return err != nil
	})
}

func remembered() (folders []string) {
	if found, _ := userdir.Read(surveysFile, &folders); !found { // a damaged list starts anew
		return []string{}
	}
	return folders
}

// Remember puts the database's folder first among those that the page offers when it starts outside any.
func (l *Laptop) Remember() error {
	dir, err := filepath.Abs(l.Repo.Dir)
	if err != nil {
		return err
	}
	folders := append([]string{dir}, slices.DeleteFunc(remembered(), func(other string) bool { return other == dir })...)
	return userdir.Write(surveysFile, folders[:min(len(folders), mostSurveys)])
}
