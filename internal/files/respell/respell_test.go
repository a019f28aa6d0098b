package respell

import (
	"bytes"
	"testing"

	"tabletrail/internal/data/value"
)

func TestTexts(t *testing.T) {
	saved := map[string][]string{
		"007": {"7", "7.0"}, "1.10": {"1.1"}, "12E3": {"12000", "12000.0", "1.20E+04"}, "+4420794600": {"4420794600"},
		"12345678901234567890": {"12345678901234567168", "12345678901234567e3", "1.23456789012346E+019", "1.23457E+19"},
		"1234567890123456":     {"1234567890123450", "1234567890123460", "1234567890123456.0"},
		"101,102":              {"101102"}, "1,10": {"1,1"}, "100000": {"1e+05", "1e5"}, "0x1F": {"31"}, "(5)": {"-5"}, "-0": {"0"},
		"": {"NA"}, "nan": {"NA", ""}, " pad ": {"pad"}, "a\r\nb": {"a\nb"}, "T": {"TRUE"}, "true": {"TRUE", "True"},
		"1/2": {"01/02/27", "2-Jan"}, "MARCH1": {"1-Mar"}, "2024-01-31": {"1/31/2024", "31.01.2024"}, "2024/01/31": {"2024-01-31"},
		"10:30": {"10:30:00", "10:30:00 AM"}, "09:30": {"9:30"}, "2024-01-31 14:00": {"2024-01-31T14:00:00Z", "1/31/24 2:00 PM"},
		"3-": {"-3"}, "10 pm": {"10:00:00 PM", "22:00:00"}, "1:30.5": {"01:30.50", "01:30.5", "00:01:30.50", "01:30:00"}, "12.345%": {"12.35%"},
		"1/3": {"1月3日"}, "12. Mai": {"12.05.27"}, "31.12.": {"31.12.27"}, "wahr": {"WAHR"},
		"12e": {"12"}, "12/05/35": {"12/05/1935"}, "12/05/1925": {"12/05/25"}, "2024-01-05T10:00:00+02:00": {"2024-01-05 08:00:00+00:00"},
		"1i": {"0+1i"}, "3-4": {"03. Apr", "03-avr"}, "5-10": {"05. Okt", "05-oct."},
		"2026-05": {"5/1/2026", "2026-05-01"}, "50%": {"50.00%"}, "$5": {"$5.00"}, "Inf": {"inf"}, "0.1234567890123456789": {"0.123456789012346", "0.1234567890123456"},
	}
	edited := map[string][]string{
		"7": {"007", "+7", "7.00", "8", "7%"}, "1.1": {"1.10", "1,1"}, "1.26": {"1.3"}, "12000": {"12E3"}, "50%": {"50"},
		"12345678901234567890": {"12345678901234567891", "12345678901234567880"}, "123456789012": {"123456789000"},
		"3-4": {"4-3", "3/4", "3-5"}, "2024-01-02": {"2024-02-01", "1/3/2024"}, "31/01/2024": {"2024-01-31"}, "10:30": {"10:31", "10:30 PM"},
		"pad": {" pad", "Pad", "NA", ""}, "TRUE": {"FALSE", "T", "true"}, "": {"none", "0"}, "1.2.3": {"1.2.4", "1.3.2"},
		"2026-05": {"2026-05-14", "2026-05-28"}, "3, 4": {"3, 4, 7", "3, 4, 27"}, "2-3": {"2.5-3", "2-3-4"}, "May 1998": {"14 May 1998"},
		"3-": {"3", "-4"}, "10 pm": {"10:30 PM", "10:00 AM", "11 pm"}, "1:30.5": {"1:30.6", "1:30.55", "1:31.5"}, "12.345%": {"12.30%"},
		"1/3": {"1月4日", "13月3日"}, "wahr": {"FALSCH", "TRUE"}, "31.12.": {"30.12.27", "31.12.1998"},
		"12e": {"13"}, "12/05/25": {"12/05/1925"}, "1 1/2": {"1.5"}, "2024-01-05T10:00:00+02:00": {"2024-01-05 10:00:00+00:00"},
		"3 mai 2026": {"3 May 2026"}, "5-10": {"05. Dez", "5 out"},
		"4 May": {"4 May 1998", "4 May 2026"}, "May, June": {"May, June, July"}, "Mar 3": {"Mar 3-5"}, "10-20": {"10-20.5"}, "1-2-3": {"3, 2, 1"},
	}
	for want, cases := range map[bool]map[string][]string{true: saved, false: edited} {
		for was, results := range cases {
			for _, is := range results {
				if got := Delimited.Is(value.Text(was), value.Text(is), value.KindText, true); got != want {
					t.Errorf("%q as %q: got %v", was, is, got)
				}
			}
		}
	}
}

func TestOtherKinds(t *testing.T) {
	null := value.Value{}
	text := value.Text
	real := value.Real
	integer := value.Int
	for _, c := range []struct {
		medium  Medium
		kind    value.Kind
		was, is value.Value
		want    bool
	}{
		{Delimited, value.KindText, null, text("NA"), true},
		{Typed, value.KindText, null, text("NA"), false},
		{Delimited, value.KindText, null, text(""), true},
		{Typed, value.KindText, text("N/A"), null, true},
		{Delimited, value.KindText, text("a"), null, false},
		{Typed, value.KindText, text("007"), text("7"), false}, // in a cell that is marked as text
		{Delimited, value.KindInteger, null, integer(0), false},
		{Delimited, value.KindInteger, integer(0), null, false},
		{Delimited, value.KindInteger, integer(9007199254740993), integer(9007199254740992), true},
		{Delimited, value.KindInteger, integer(12345678901234567), integer(12345678901234600), true},
		{Delimited, value.KindInteger, integer(12345678901234567), integer(12345678901234569), false},
		{Delimited, value.KindInteger, integer(12345678901234567), integer(5), false},
		{Delimited, value.KindCounter, integer(1000001), integer(1000000), false},
		{Delimited, value.KindReal, real(1.0 / 3), real(0.333333333), true},
		{Delimited, value.KindReal, real(1.0 / 3), real(0.3333), false},
		{Delimited, value.KindReal, real(1e-20), real(0), false},
		{Typed, value.KindReal, real(1.0 / 3), real(0.333333333), false},
		{Typed, value.KindReal, real(1.0 / 3), real(0.333333333333333), true},
		{JSON, value.KindReal, real(1.0 / 3), real(0.3333), true},
		{Delimited, value.KindBlob, value.Blob([]byte{0, 0x12}), value.Blob([]byte{0x12}), true},
		{Delimited, value.KindTimestamp, text("2024-01-31 10:00:30.123456"), text("2024-01-31 10:00:30.123"), true},
		{Delimited, value.KindTimestamp, text("2024-01-31 10:00:30"), text("2024-01-31 10:00:00"), true},
		{Typed, value.KindTimestamp, text("2024-01-31 10:00:30"), text("2024-01-31 10:00:00"), false},
		{Delimited, value.KindDate, text("2024-01-02"), text("2024-02-01"), false},
	} {
		if got := c.medium.Is(c.was, c.is, c.kind, c.medium == Delimited); got != c.want {
			t.Errorf("%s as %s in medium %d: got %v", c.was, c.is, c.medium, got)
		}
	}
}

func TestRespellingsBlurAlike(t *testing.T) {
	for _, pair := range [][2]string{{"007", "7.0"}, {"NA", ""}, {"T", "TRUE"}, {" a", "a"}, {"-0", "0"}, {"12345678901234567890", "1.23456789012346E+019"}} {
		if !bytes.Equal(Blur(nil, value.Text(pair[0])), Blur(nil, value.Text(pair[1]))) {
			t.Errorf("%q", pair)
		}
	}
	if bytes.Equal(Blur(nil, value.Text("007")), Blur(nil, value.Text("8"))) {
		t.Error("different numbers blur alike")
	}
}

func TestTextsThatWereReadInAnotherWay(t *testing.T) {
	for was, is := range map[string]string{
		"=1+1": "'=1+1", "Éphémère": "Ã‰phÃ©mÃ¨re", "Ávila": "Ã\u0081vila", "é": "√©",
		"2024-03-01T14:30:00+02:00": "2024-03-01T12:30:00Z",
	} {
		if !Delimited.Is(value.Text(was), value.Text(is), value.KindText, true) {
			t.Errorf("%q for %q is an edit", is, was)
		}
		if Delimited.Is(value.Text(is), value.Text(was), value.KindText, true) {
			t.Errorf("the repair of %q is no edit", is)
		}
	}
}

func TestADateInAWorkbookHasNoOrderOfItsOwn(t *testing.T) {
	was, is := value.Text("1/2/2026"), value.Text("2026-01-02")
	if !Typed.Is(was, is, value.KindText, true) {
		t.Error("a cell that has become a date is an edit")
	}
	if Typed.Is(was, is, value.KindText, false) || Delimited.Is(was, is, value.KindText, true) {
		t.Error("a text that was typed again is no edit")
	}
}

func TestTextsInAWorkbook(t *testing.T) {
	for pair, want := range map[[2]string]bool{
		{"1 1/2", "1.5"}: true, {"2 1/3", "2.33333333333333"}: true, {"-inf", "'-inf"}: true, {"WAHR", "true"}: true, {"faux", "false"}: true,
		{"1 1/2", "1.6"}: false, {"WAHR", "false"}: false,
	} {
		if got := Typed.Is(value.Text(pair[0]), value.Text(pair[1]), value.KindText, true); got != want {
			t.Errorf("%q: got %v", pair, got)
		}
	}
}

func TestATextThatIsCutShort(t *testing.T) {
	const note = "The left bank has slipped again. Do not wade here."
	for pair, want := range map[[2]string]bool{
		{note, note[:32]}: true, {note, note[:len(note)-1]}: true, {note, note[:40] + "..."}: true, {note + "é!", note + "\ufffd"}: true,
		{note + "ééé", note + "\ufffd"}: true, {"Salmo trutta", "Salmo tr"}: true, {"wet\nand cold", "wet"}: true,
		{"Salmo trutta fario", "Salmo trutta"}: false, {"trouts", "trout"}: false, {"P-12", "P-1"}: false, {"dry, cold", "dry"}: false,
		{note, ""}: false, {note, note[1:]}: false, {note + " ", note}: false, {note[:40], note}: false,
	} {
		if got := IsCutShort(value.Text(pair[0]), value.Text(pair[1])); got != want {
			t.Errorf("%q: got %v", pair, got)
		}
	}
}

func TestASpreadsheetsErrors(t *testing.T) {
	for want, texts := range map[bool][]string{
		true: {"#N/A", "#REF!", "#DIV/0!", "#NAME?", "#SPILL!", "#NV", "#BEZUG!", "#¡VALOR!", "#Н/Д", "#ЗНАЧ!", "Err:502", "########",
			"#YOK", "#HIÁNYZIK", "#NENÍ_K_DISPOZICI", "#GETTING_DATA", "#名前?"},
		false: {"#1", "#12!", "#FF0000", "#tag", "N/A", "##", "Error", "#A", "#N/A or not"},
	} {
		for _, text := range texts {
			if IsSheetError([]byte(text)) != want {
				t.Errorf("%s: want %v", text, want)
			}
		}
	}
}
