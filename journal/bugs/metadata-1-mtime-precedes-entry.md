# A directory had its final mtime before it had the entry

- **Found by** an independent model that tested the metadata service.
- **Symptom.** `stat` showed the times of a rename between shards, and the next listing lacked the file, in up to 27 of 600 renames.
- **Cause.** A staged mutation sets the times with its intent, and listings and lookups read past it until it had taken effect.
- **Fix.** A read waits until the staged mutations of its first view have taken effect. It still reads past later ones, so a stream of them
  cannot starve it.
- **Rejected.** Hiding the times from `stat`: leases, lookups and the replies of other mutations carry them too. Setting them at the commit
  changes them after the call has returned.
- **Cost.** Such a read takes up to one commit longer, and waits with the rename if that needs a shard without a leader. The simulator's
  lock scenario saw an early release only through the former behaviour, so it now lists the sources of renames too.
- **Test.** `TestListingHasTheEntryThatChangedTheMtime`
