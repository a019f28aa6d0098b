# Z33: a linked file's child table referred to a key by its old name

**Found by** a developer, a model.

**How it showed.** One commit renamed a parent's key and dropped another of its columns. A program that enforced foreign keys could then add no child to the linked file.

**Cause.** A file spells out the columns that a foreign key refers to. Where the survey doesn't, the child's definition had not changed, so a refresh left its table alone.

**Fix.** Such children are written again, unless every table is altered in place, in which case SQLite renames the references itself. A broken view makes SQLite refuse that, so the renamings are tried and undone first.

**Test.** `child-refers-to-a-key-by-its-old-name`, and five variants in `children-follow-a-renamed-key`.

**Cost.** That refresh also writes the children's tables. It waits while one of them has a row that can't be taken in. A file that already has the old name keeps it until its child table is written again.
