# What a node carries, and the full size with release 0.6.0

## Questions for separate machines

One machine has one disk, shares its cores between clients and servers, and allows 20,000 descriptors per process. It cannot answer these:

1. What does one storage node carry from and to its disk, what does one metadata node carry, and does that add up over 3, 6 and 12 nodes?
   The smallest set is 3 + 12 servers and 24 clients of 4 cores.
2. How long do 2,540, 5,000 and 10,000 clients take to connect and to resolve a new tree at once, when they do not share the servers' cores? The same machines suffice.
3. Does the wave fail no job and keep its calls under 3 s with 600 storage nodes and 2,540 mounts, and what do failures at its peak cost?
   A rehearsal at 1/20 gives the rate for linear scaling.
4. How does the wave compare with earlier releases and other systems when each node has its own cores and disk? That takes 17 machines.
5. The full size ran slower than release 0.4.0 had on other machines. Is that the machines or the code? Release 0.5.0 and this one must alternate on
   the same machines, at 1/5, which is the smallest size whose puts can bypass a slow machine and whose shards grant long leases.
