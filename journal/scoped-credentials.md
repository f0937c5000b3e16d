# Scoped credentials and the audit log

## Problem

Every client certificate could change every file, so a sequencer could delete the archive, and no record said who had.

## Where to enforce a scope

The options were compared by reading the code. Only the chosen one was built.

| Option | Cost | Decision |
| --- | --- | --- |
| In each handler and in Apply, with the scope in the log entry | No extra round trip, but a new call is allowed until someone adds its check | Rejected |
| By path prefix | Calls name inodes, and files have no parent pointer | Rejected |
| One allowlist in the RPC server, by the project that each inode already stores | One linearizable read per call of a project-scoped client, and a nil check for all others | Chosen |

On one busy machine, 200 small files written one after another took 6.7, 7.7 and 9.4 ms each through a project-scoped mount,
and 6.2, 5.7 and 6.1 ms through an unscoped one, in alternating runs.

The check and the operation are not atomic. That is safe while only unscoped callers can change a project. An inode that
does not exist is refused, because inode numbers are predictable and it could be created between the two steps.

The scope is stored as further organizational units. Release 0.3.0 joins all units into the role's name and so refuses the
certificate. It would have ignored a non-critical extension, and renewed the certificate without it.

## Designs that were not enough

- Checking requests alone. Lookups must pass outside the scope, and their responses carry block hashes, which storage nodes
  accept as the permission to read. Responses are therefore filtered too.
- Only removing those hashes. An open for writing would succeed, and the refusal would arrive at close.
- Allowing `Cancel` and `CloseSession` as harmless. Session ids are sequential, so a read-only client could end other
  clients' sessions or store results under their mutation ids. A scoped session now records its owner.
- Looking up the scope by name. A token's holder chooses the name, so only the certificate can carry the scope.

## The audit log

Writing it in Apply would give a complete record on three disks, but would add the certificate's name to every log entry of
every client, and repeat lines at each replay. The answering node writes it instead, which costs nothing while it is off. The
price is the gaps that docs/administrator/audit.md lists. Lines have a directory's inode number, since a path costs one listing per ancestor.
