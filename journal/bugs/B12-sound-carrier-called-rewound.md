# B12: a sound carrier was noted as having lost changes

Found by the tester of the core under faults, a model. A sync with the home looked for a crewmate's photo on a carrier, but the environment's endpoint led to the home's server. `lab promises` failed by chance for it.

That side trip is now left out, with a note, if the environment gives the carrier another address than it last had. `camp-server-is-said-to-have-lost-changes.sh` shows it. It costs no request.
