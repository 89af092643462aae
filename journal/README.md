# Journal

Each entry gives a problem, the options that were tried, their numbers, and the choice. An entry describes the code of its own day; [the manual](../docs/README.md) describes today's.

| Folder | Has one entry for |
| --- | --- |
| [designs](designs/README.md) | Each key decision, and each set of past measurements |
| [bugs](bugs/README.md) | Each bug: how it was found, its cause and its fix |
| `patches` | Each design that was built and not merged. Its entry names the commit that it applies to |
