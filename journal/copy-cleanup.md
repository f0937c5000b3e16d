# What the cleanup of abandoned copies may delete

The cleanup deletes as root, and three bugs showed that a temporary name with an ended session is no proof of an unpublished copy:
a user can give any tree such a name (tenants-3), a lost disk can undo a publication (growth-4), and a command can publish parts of
its copy (snapshots-18).

## Rules

1. An entry is a copy only while it has the name under which a copy created it, or a name that a takeover gave it. The cleanup's first
   rename is such a takeover. The source's shard checks it in the same log entry, so nothing can be swapped in after a check.
2. A copy is published by one rename of its temporary name. That rename and the takeover exclude each other.
3. A session that a recovery has ended proves nothing. Its copies get the suffix `.kept`.

## Options that were rejected

| Option | Why not |
| --- | --- |
| Delete with the permissions of the name's creator | It needs groups and scope on record, and fixes neither other bug |
| Clear `is_copy` in the whole tree at publication | One more mutation per file of every clone |
| Keep files that changed after the copy created them | A copy's own saves look the same, and an unchanged published clone may be the only one left |
| Accept the takeover only from a metadata node | It does not prove that the name still has the listed copy |
| Check `is_copy` by a read before the rename | A user can swap another tree in between |
