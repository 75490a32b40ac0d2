# A common deadline on real replicas

## The question

At 50,000 rounds, the busiest organization's executor needs 1.3 s on one thread, but its replicas take 3 to 10 s ([the baseline](full-size-baseline.md)).
What do they wait for? One machine cannot say, because 210 replicas on 32 cores all wait for a core. So the layout is the baseline's, with a flight recording of each block's stages.
