# `replica status` hung within a response

**Found by** a model that tested the commands against failing links, on real processes.

**Symptom.** A link died between two TLS records of a status. `replica status --wait 20s` still ran after 100 s.

**Cause.** `HttpRequest.timeout` ends when the headers arrive, and nothing limited the body.

**Fix.** `HttpsSender` applies the request's timeout to all attempts as a whole, and interrupts them, which cancels their exchanges. The scrub, the key set's changes and `troth cluster` use the same sender.

**Cost.** A status must now arrive completely within 5 s.

**Test.** `HttpsSenderTest.timesOutWithinTheBodyOfAResponse` hung without the fix.

**Still open.** Without a majority, a client's status request or stale read fails at its timeout, because the client cannot confirm that the server is still a member and so withholds its token. No fix was attempted: an answer would need either that token or a status without one.
