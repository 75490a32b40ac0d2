# Requests that preceded the server's settings closed the connection

**Found by** a model that read the API server, and shown by a test that sent 1,025 requests in its first flight.

**Cause.** HTTP/2 has no stream limit until the settings arrive, but Netty enforces the configured one from the start. It refuses the excess stream without recording its id. That stream's DATA frame then
names a stream that never existed, which is a connection error, so the 1,024 accepted calls lost their answers too.

**Fix.** Until the client acknowledges the settings, Netty's limit is 20,000, and `StreamLimit` resets each excess stream with `REFUSED_STREAM`, which tells a client that a retry is safe.
Serving them instead would let a client that never acknowledges ignore the limit.

**Cost.** An excess stream's headers are decoded into a request before it is refused. The limit on resets still closes a connection after about 10,000 in 30 s.

**Test.** `EarlyStreamTest`, with 0, 1 and 2,000 excess streams.
