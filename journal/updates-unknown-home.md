# `troth updates` accepted a mistyped home

**Found by** a model that tested the clients. `--home org-1` printed nothing and exited with 0.

**Cause.** The feed's filter is a string comparison, and nothing checked the name.

**Fix.** The command refuses a home that the replica's federation does not list.

**Test.** `CommandTest.explainsAMistakeWithoutJavaClassNames`.

**Cost.** One request with `--home`.
