# Where the wave's time goes at full size

## Questions for separate machines

With 600 storage nodes and 2,540 mounts, release 0.6.0 reached a fifth of linear scaling ([capacity.md](capacity.md)). Its baseline ran on other machines,
whose hosts may have withheld less CPU time. On 48 machines, 240 mounts had 84% of the rate of small clusters on the same machines.

1. How much of the loss at full size remains against independent small clusters on the same machines?
2. What grows between 250 and 2,540 mounts: calls per job, CPU time per call, handshakes, or the wait for the slowest server?
3. How far is the wave from the hardware's limit, and why are the last machines last?

One machine cannot answer these: 2,540 mounts need about 400 GB of memory, and would share the servers' cores. The smallest set is 217 machines of 4 cores,
with one job at a time per mount: 30 for metadata nodes, 60 with 10 storage nodes each, and 127 with 20 mounts each.
