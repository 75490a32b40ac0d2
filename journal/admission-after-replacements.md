# A new organization could not reach a peer whose initial replicas were gone

A model that tested operations replaced each initial replica with one at the same address, and then admitted an
organization. The newcomer refused every connection, because it expected the initial replica ids.

Accepting any replica id at those addresses would have fixed only reused addresses, and would have admitted former members.
The cause is that of [peer-misses-replacements.md](peer-misses-replacements.md), and its fix and test cover this too: the
older organization subscribes to the newcomer, and proves its present members.

Cost: such a newcomer hears that peer about 3 s after the peer first reaches it.
