# The full size, measured and checked

## The question

Where does the time go at 60 organizations in release 0.5.0, in runs whose history is checked: under steady load, and with 12,500 and 50,000 rounds at one deadline, plain and with a market's terms?
And why did the driver need 60 s more than the servers for 50,000 rounds? One machine of 32 cores cannot say: 210 replicas on it have a load average of 400 at 556 pledges/s. The smallest layout that
keeps a replica from waiting for cores under steady load has 28 machines of 8 cores.
