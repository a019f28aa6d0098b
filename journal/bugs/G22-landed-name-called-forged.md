# G22: a name that 0.3.0 had let land was called forged

- **Found by** the tester of the fixes of guards, members and photos, a model.
- **How it showed.** "Ana Carla Silva" was warned of and marked `(unproved)`, since a colleague was listed as "carla".
- **Cause.** The audit applied the stricter test of G16 to commits that had landed under the old one.
- **Fix.** The audit keeps the old test for unstamped commits that `main` had before its first stamped one. `log` keeps it for all unstamped commits. A lander uses the new test for all.
- **Tests.** `upgrade-calls-landed-name-forged`, and `name-with-curators-one-word-name` for new work.
- **Cost.** A one-word name that was borrowed under 0.3.0 is not found.
