# G4: `restore --from` let a revoked laptop back in

- **Found by** the first pass of testers, each a model.
- **How it showed.** With no table named it also lifted locks, and could end proved names.
- **Cause.** The rules and the members are tables, and all tables went back.
- **Fix.** They keep their present rows, unless they are named. A plain `restore` still drops uncommitted changes to them.
- **Tests.** `restore-lets-revoked-laptop-in`, `restore-lets-stolen-laptop-back-in`, `restore-ends-proved-names`.
- **Cost.** A script that wants the old rules back must name `trail_rules`.
