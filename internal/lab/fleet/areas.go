package fleet

import (
	"cmp"
	"slices"

	"tabletrail/internal/lab/survey"
)

// An area is some laptops that sync with one remote, and whose backlogs are planned together. A run without regions has
// one. A national programme has one for each region, one for the full copies, and perhaps one for a curator.
type area struct {
	*survey.Survey
	number    uint64
	isCurator bool
}

// fullCopies is the group of a national programme's laptops that have the whole survey.
const fullCopies = "full copy"

func (a area) plan(sc Scenario) ([]*survey.Backlog, error) {
	plan, err := a.Plan(sc.Shape, sc.Seed)
	if sc.isNational() {
		plan = slices.DeleteFunc(plan, func(b *survey.Backlog) bool { return a.isCurator != (b.Role == survey.Curator) })
	}
	return plan, err
}

// earlierIn returns the backlogs that were synced before the run, which come first in a plan.
func earlierIn(plan []*survey.Backlog) []*survey.Backlog {
	n := 0
	for n < len(plan) && plan[n].Role == survey.Earlier {
		n++
	}
	return plan[:n]
}

// areas returns those in which the crew has laptops. Of a national programme in three parts or more, the first has only
// the office, and the last the full copies. The regions, which come largest first, each go to the part with the least to do.
func (c crew) areas() (own []area) {
	if !c.isNational() {
		return []area{{Survey: c.survey}}
	}
	if c.Shape.Moves && c.part.Number == 1 {
		own = append(own, area{Survey: c.survey, isCurator: true})
	}
	if c.part.Number == c.part.Of {
		own = append(own, area{Survey: c.survey})
	}
	type load struct{ part, work int }
	var loads []*load
	for part := 1; part <= c.part.Of; part++ {
		if c.part.Of < 3 || part > 1 && part < c.part.Of {
			loads = append(loads, &load{part: part})
		}
	}
	for i, region := range c.survey.Regions {
		least := slices.MinFunc(loads, func(a, b *load) int { return cmp.Compare(a.work, b.work) })
		shape := region.Own(c.Shape)
		least.work += shape.Laptops * (c.Shape.Earlier + shape.Earlier + 1) // a laptop costs more the further it is behind
		if least.part == c.part.Number {
			own = append(own, area{Survey: region, number: uint64(i + 1)})
		}
	}
	return own
}
