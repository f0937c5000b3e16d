# What a node knows without its data directory

Initial members that all started empty created a second cluster, and old mounts saved into it. A restore undid later revocations. A node whose
disk was not mounted rebuilt itself on the root file system. In each case the knowledge that was needed had gone with the directory.

## Bootstrap once

| Option | Verdict |
| --- | --- |
| A bootstrap flag or command | It changes the documented first start, and a flag stays in unit files |
| Ask the storage nodes | An empty node knows no address |
| A file beside the credentials | Chosen. That directory is already writable for renewals |

The documented restore starts from empty initial members, so `vulcan backup restore` itself sends the permission.

## Binding calls

A check in the handshake fails because a process opens its first connection before it knows the map. So each frame has 8 more
bytes, under a second ALPN name. The cluster id is the wrong value: a restored cluster adopts the old one. The incarnation changes during
the restore, at a different moment on each node. The id chosen at the bootstrap has neither fault. A mismatch is `Unavailable`, since the caller's
cluster may answer elsewhere. Session renewals are exempt, so that a mount of replaced metadata still fails at once.

## Revocations

We first assumed that storage nodes store the map and could report its revocations. They store none. Every server now saves the
list. Accepting it from any storage node at any time would let one revoke an administrator, so only a node in the backup may, at its first registration.

## Addresses

Raft's configuration has the addresses, and only a majority can change it: after a renumbering, 0 of 24 files were readable. An offline tool that rewrites
them would be one more step to forget. Envelopes now carry the node id, and the sender's address takes precedence for 3 s. The same rule
keeps a copy of a running node out. After moving one node, and then the other two, the cluster was healthy within 7 s each time.

An unresponsive first nameserver used up the 3 s dial timeout. Excluding the lookup from that timeout left 5.0 s per connection. Asking the next server after 200 ms
still took 5.0 s at first, because Go's `LookupHost` does not return on cancellation. Without waiting for it, `vulcan status` takes 0.23 s.
