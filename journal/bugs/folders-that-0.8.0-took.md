# Three kinds of folder that 0.8.0 took were wrong or refused in 0.9.0

An independent tester (a model) found them in that release's last fixes. Each is mended, and has its own page:

- [After a week of nulls, a merge stored `dose=2.0/` as a string.](week-of-nulls-types-a-folder.md)
- [A null folder or `paid=False/` beside the files' own booleans stopped `append`.](folder-beside-own-values.md)
- [So did a damaged file that only INPUT's own folder rules out.](damaged-file-stops-a-probe.md)
