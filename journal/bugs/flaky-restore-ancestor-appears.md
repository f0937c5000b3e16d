# `restore` gave `EINVAL` if a missing ancestor appeared meanwhile

- **Found by** the model that fixed the file commands, when `TestConcurrentRestoresShareTheirMissingAncestors` failed once at a load average
  of 170.
- **Cause.** The search for the first existing ancestor of `copy/./file` reached `copy/.` just after another restore had created `copy`, and
  refused that name.
- **Fix.** The search continues past it.
- **Cost.** None.
- **Test.** `TestRestoreAcceptsAncestorThatAppearsDuringIt`
