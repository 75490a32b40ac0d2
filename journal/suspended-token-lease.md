# A resumed replica served a revoked token

A model that checked client histories suspended a follower for 20 s, revoked a token meanwhile, and resumed the follower without its
group. A stale read with that token succeeded 16 s after the revocation, against a bound of 5 s.

`TokenLease` measured its 5 s on the monotonic clock, which does not count a suspension. It now ends when either local clock has advanced
by 5 s, or has gone back. `ClockFaultTest.suspensionEndsTheTokenLease` fails without that.

Reading the class showed a second gap of the same kind: a request that waited for a renewal was answered when the renewal completed, even
if a pause in between had already used the new lease up. Such a renewal now fails with `UNAVAILABLE`.

The cost is that a step of the wall clock can end a lease early, so a replica that is cut off may refuse stale reads a few seconds sooner.
