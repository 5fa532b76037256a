# 1500: Where the main job's time goes at full size

## Question for separate machines

One machine cannot answer these, because its 32 cores are the limit for 24 nodes and 800 mounts alike:

1. With 800 mounts on 24 nodes, how far is the main job from the limit of the same machines and network?
2. Do the nodes compute, send, write or wait, and which hosts finish last?

The smallest set that answers them has the customer's counts: 24 node machines, and 800 mounts, eight to a machine.
