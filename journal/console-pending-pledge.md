# The console could not decline a pending pledge

**Found by** a model that tested the console. A home was paused before it answered a pledge. After the deadline the page said "No accepted
pledges", although the home might have accepted it, and the API took its decline.

**Cause.** A round lists only accepted pledges, and the console offered a decline only for those.

**Fix.** `GetRound` with `pending=true` lists the pending pledges instead of the accepted ones, with the same paging, agent filter and memory
bound. The home answers in order, so they are the end of the round's offers. The console reads them first, so that one which is accepted between
the two reads is not missed. Adding them to the usual list would change what released clients count. A first fix read a pending pledge only
when a search named it, so the operator had to know the name.

**Test.** `ConsoleAccuracyTest.listsAndDeclinesAPendingPledge`, which fails without the fix.

**Cost.** One parameter in the API, and one more read for each refresh of an undecided round at a participant.
