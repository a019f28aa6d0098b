# A321: a correction that came back is logged as rejected

See [A314](A314-landed-work-is-logged-as-rejected.md), which has the same root.
