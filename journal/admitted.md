# What the documents admitted

Each limit that the bug pages, tests, journal or manual of a5a6928b admitted, and that could be a loss, a wrong answer or a hole. The verdicts are model-labelled.

| name | area | verdict | evidence |
| --- | --- | --- | --- |
