# Which errors are definite

## Problem

`retryable` followed from an error's code, and a client acts on it: false means that the request did not and will not take effect.
Going through every error that the server returns found these wrong answers.

| Case | Was | Is |
| --- | --- | --- |
| A round whose announcement is more than 1.5 s late | 404, definite | 404, retryable except at the home |
| A defect | 500, not retryable, although its result is unknown | Retryable |
| A stream's batch in `deflate` | Dropped, and its indexes given to later pledges, with status OK | Decompressed |
| A truncated last message | Not checked | 400 |
| A message with the compressed flag and no encoding | The library threw on the event loop, and the call hung | 400 |
| A bad batch after good ones | A definite error at once, while the good ones took effect | Their results, and then the error |
| A revocation during a stream | 401, definite, with pledges in flight | Retryable if any lacks its result |
| Withdrawing a replaced pledge | 200 `WITHDRAWN`, and the replacement committed | 409 that names the replacement, under rules version 1 too |

The others hold. Validation depends on the request alone. `OVERLOADED` and `UNAVAILABLE` claim nothing. Every other refusal of a command
comes from a certified block, and every other refusal of a read from certified state.

## The unknown round

| Option | Verdict |
| --- | --- |
| Wait longer | Any bound is wrong in a longer stall |
| 503 | Clients leave a replica that answers 503, and this one is healthy. The cause would be in the text alone |
| Ask the home | A new message and a certified answer for every mistyped id, which a round of version 1 cannot have |
| **404 with `retryable`** | The code and the status stay, and both SDKs of 0.1.0 already pass the flag on |

The cost is that a mistyped id of another home's round ends as "unknown" at the client's timeout, 30 s for the CLI, instead of failing in 1.5 s.

## Framing

The smallest fix for `deflate` is to refuse it. But the fault's kind is that the library can skip a message without ending the call,
and a result's index counts messages. So the server checks each 5-byte prefix before the library sees it, decompresses by itself with a
size limit, and compares the bytes received with the bytes delivered when the request ends. My first version relied on the library's
handler for invalid messages. The new tests hung twice with it: on the undeclared compression, and on an oversized frame after a valid one.
