# The record of a first launch ignored `$HOME`

**Found by** a model that tested the fix for [copied cluster directories](copied-cluster-directory.md), which introduced it.

**Symptom.** As the user `nobody` with a writable `$HOME`, `cluster start --host` failed on `/nonexistent`. With a user id that the password database lacks,
and no `$HOME`, it tried to create a directory named `?` in the working directory.

**Cause.** The path came from Java's `user.home`, which prefers the password database, and is `?` if no home is known.

**Fix.** `$HOME` comes first. A relative path is refused, because each working directory would then admit another copy of the cluster. Starting without a
record was rejected for the same reason.

The record and its tests were later [removed](unused-first-start-permit.md#removing-the-permit).
