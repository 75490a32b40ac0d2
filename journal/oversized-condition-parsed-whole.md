# An oversized condition was parsed whole on an event loop

**Found by** a model that measured overload.

**Symptom.** A real replica on a busy machine needed 94 to 364 ms to refuse a JSON pledge with 120,000 condition nodes, and 10 to 80 ms for one with 1,100
(12 requests each). The parser runs on the event loop, whose other connections wait.

**Cause.** Validation stops at node 1,025, but it began only after the parser had built every node.

**Fix.** The JSON parser counts condition nodes, and stops at the first beyond the limit with the same error. A worker thread would have done the same useless work elsewhere.
The large pledge then took 17 to 171 ms, with a median of 39 ms instead of 182.

**Test.** `PartialBodyTest.parsingStopsAtTheFirstConditionNodeBeyondTheLimit`, whose body is malformed after that node.

**gRPC** had the same fault, up to 512 KiB a pledge. A request above 2 KiB is now scanned for its nodes, without building them, and refused at the first
beyond the limit. In a batch, only that pledge is refused. Parsing a truncated copy was rejected: repeated fields merge, so the copy could be another valid pledge.
Both cases of `OversizedConditionTest` failed with the scan disabled. The cost is a second pass over a large valid request. I did not time it.

**Limits.** Other lists are still parsed whole, up to 512 KiB in gRPC and 250,000 separators in JSON.
