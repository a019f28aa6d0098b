package respell

// foreignMonths has the months as spreadsheets shorten them in German, French, Spanish, Italian, Dutch and Portuguese,
// where that is not as in English.
var foreignMonths = map[string]int{
	"jän": 1, "janv": 1, "ene": 1, "gen": 1,
	"févr": 2, "fev": 2,
	"mrz": 3, "mär": 3, "mars": 3, "mrt": 3,
	"avr": 4, "abr": 4,
	"mai": 5, "mag": 5, "mei": 5,
	"juin": 6, "giu": 6,
	"juil": 7, "lug": 7,
	"août": 8, "ago": 8,
	"set": 9,
	"okt": 10, "ott": 10, "out": 10,
	"dez": 12, "déc": 12, "dic": 12,
}
