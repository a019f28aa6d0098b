package files

import (
	"slices"

	"tabletrail/internal/files/setting"
)

// addOmittedMembers gives a download in JSON an empty column for each member that only earlier ones had. A server leaves
// out what is empty, whether that is so in one object or in all.
func (f *feed) addOmittedMembers(s *sheet) {
	f.width = len(s.Names)
	if f.past != nil {
		f.members = f.past.last.Members
	}
	if s.format != JSONL || f.width == 0 {
		return
	}
	s.Names = joinLists(s.Names, f.members)
	f.members = joinLists(f.members, s.Names)
	isIgnored := func(name string) bool { return findHeading(f.source.Ignore, name) >= 0 }
	if emptied := slices.DeleteFunc(slices.Clone(s.Names[f.width:]), isIgnored); len(emptied) > 0 {
		s.Notes = append(s.Notes, setting.Messagef("no object has %s, which is taken for empty; %v would keep the table's values", some(emptied), setting.Ignore))
	}
}
