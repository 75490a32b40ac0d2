# One unreadable pledge failed a stream's valid ones

**Found by** a model that tested the clients. After a condition of 60 levels, none of 5,000 valid pledges was accepted.

**Cause.** Protobuf's recursion limit ended the call, and the stream applied the error to every queued pledge.

**Fix.** `submit` refuses a condition that cannot be parsed. The pledges that follow an oversized one are sent again,
instead of ending as unknown.

**Test.** `StreamIsolationTest`.

**Cost.** One traversal of each condition.
