# One replica's clock decided its answers

A model that tested dispatch found it. A replica whose clock was an hour ahead listed no running effect as active, and confirmed an outage that declined nothing.
A model that read the code found that token expiry and `clock_time` fell back to the same clock while the group's was unknown.

**Cause.** `active` read the wall clock directly, and `Replica.getTimeMillis` hid the case of an unknown time behind a fallback.

**Fix.** The replica returns an optional time, and the API reads it only through `OrganizationTime`: the later of the group's clock and the last block, or 503.
Block time alone stands still in an idle organization. `clock_time` and the overdue metrics are absent while the time is unknown.

Refusing every token with an expiry while the time is unknown would also refuse the declaration that ends a replica's wait, and hide its `wait_reason`. So
authentication refuses only what the last block proves expired. A command's block checks the expiry again, and a read or a stream needs the time. A declaration takes
effect without a block, so it [also checks the replica's own clock](expired-token-declares-disk.md) while the group's is unknown.

**Test.** `ReplicaClockAnswerTest`.

**Cost** (argued). After a start, `active`, outages, and reads with an expiring token get 503 until a majority's clocks have answered, which takes one round trip.
