# Idle connections shut out clients and halted a replica

## Found

A model that ran stress tests opened 16,245 idle TLS connections without a token to a replica that may have 16,384 open files. No other client was
served, and the next write of the state store halted the replica with status 70.

## Cause

Connections were bounded by a pool of memory alone, which ignored the descriptor limit and did not tell clients from strangers. Sockets before
their TLS handshake, and all sockets of the peer port, had no bound.

## Fix

`SocketLimiter` counts sockets from their acceptance, on both ports. At a limit it closes the oldest that has not authenticated, so a new client always
gets to present its token. The API leaves 4,096 descriptors to the rest, or half of a limit below 8,192. Connections without a token leave half of the pool free,
and a connection's first stream needs none of it.

Vert.x reports a connection only after its handshake, so `LimitedTransport` adds the handler to the server channel.

## Test

`SocketLimiterTest`, which fails if nothing is closed. With real processes, a replica served a new client after 16,384 idle connections, and kept running through
120,000 pledges. The peer port and the pool's reserve were not flooded.

## Cost

Beyond 8,192 connections without a token, the oldest are closed, which can include a health probe's. One token can still take all connections.
