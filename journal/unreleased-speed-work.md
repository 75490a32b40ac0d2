# The unreleased work after 0.2.0

Commit bf289fd holds a large set of features and speed work: retirement, history search, hedged requests, state transfer and more, with
its own journal. It failed CI on [a test that raced a deadline](tests-that-race-deadlines.md), and it changes rules version 2, which
82e59ab had released. Its individual commits were not available, so it is one commit.

f1e4c16 restores the tree of 82e59ab. Only bug fixes follow it.
