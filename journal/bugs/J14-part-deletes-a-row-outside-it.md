# J14: a part deleted a row that it never had

The tester of linked files, a model, found it. A contractor typed in a species that his part lacked, just as the survey had it. When he deleted it again, the survey's own row went. The check for rows outside the part asked only about descendants.

It was mended in 9117d194, which keeps a part within its terms. The test is `part-deletes-a-row-outside-it`. No cost was measured.
