package laptop

import (
	"fmt"
	"maps"

	"tabletrail/internal/data/rules"
	"tabletrail/internal/members"
	"tabletrail/internal/repo"
)

// requireStillAdmitted refuses settings that give a curator an address under which her laptop is not admitted. Her
// work would wait for a review, and she may be the only one who could make that.
func (l *Laptop) requireStillAdmitted(settings map[string]string) error {
	w, _ := l.Repo.View()
	if w == nil { // a clone that was cut short has settings too
		return nil
	}
	changed := maps.Clone(w.Metadata.Config)
	maps.Copy(changed, settings)
	was, _ := repo.Sign(w.Metadata.Config) // an error is about the date
	next, _ := repo.Sign(changed)
	if members.Address(was.Author) == members.Address(next.Author) {
		return nil
	}
	inForce, err := rules.Of(w.Data)
	if !inForce.NamesProved || !inForce.Trusts(was.Author) || err != nil {
		return err
	}
	key, err := l.Repo.OwnKey()
	if err != nil {
		return err
	}
	before, err := inForce.Members.Person(members.Address(was.Author))
	if !before.MaySign(key) || err != nil {
		return err
	}
	after, err := inForce.Members.Person(members.Address(next.Author))
	if after.MaySign(key) || err != nil {
		return err
	}
	return fmt.Errorf("this laptop is admitted as %s, so its work as %s would wait for review. First admit it under that address too, with its key %s, and add the address to the curators if any are named",
		members.Address(was.Author), members.Address(next.Author), key)
}
