# A host name with two addresses kept a group down

A replica dialed, and listened on, only the first address of a name.

| Option | Result |
| --- | --- |
| Try the addresses in sequence | A silent first address adds the 2 s timeout to every connection |
| Remember the last working address | After each outage the rotation passes the silent one again |
| Start the next attempt after a failure or 250 ms, as RFC 8305 does | Chosen; it keeps no state |

The first attempt to authenticate wins, not the first to connect, because a stale address may lead to another server. Both ports bind every address of
their name that the machine has. Test: `DialerTest`.
