package ui

import "tabletrail"

// mostRefusals is how many refused answers a call names.
const mostRefusals = 10

// refusals are the clashes that an answer to many has passed over.
type refusals struct {
	// Refused has the first few of those that RefusedCount counts.
	Refused      []*tabletrail.Refusal `json:"refused"`
	RefusedCount int                   `json:"refused_count"`
}

func refusalsOf(all []*tabletrail.Refusal) refusals {
	some := refusals{Refused: []*tabletrail.Refusal{}, RefusedCount: len(all)}
	for _, r := range all[:min(len(all), mostRefusals)] {
		some.Refused = append(some.Refused, plainRefusal(r))
	}
	return some
}

// plainRefusal returns a refusal whose message is in the page's words.
func plainRefusal(r *tabletrail.Refusal) *tabletrail.Refusal {
	plain := *r
	plain.Message = plainAdvice(r.Message)
	return &plain
}
