# W25. "Keep this" dropped a constraint with no preview

See [R3](R3-answer-destroys-more-than-shown.md).
