# A fixed `peer_address` kept a mount from restarting

- **Found by** an independent model that checked recorded histories.
- **Symptom:** while one file of a stopping mount was open, its successor exited with "address already in use".
- **Cause:** the old process kept its listener, and that error was fatal. With `metrics_address` the successor stayed on a random port.
- **Fix:** a stopping mount closes both listeners, and a successor binds a taken address once it is free.
- **Cost:** a stopping mount serves no metrics at `metrics_address`.
- **Test:** `TestSuccessorTakesOverTheDiskCacheAndTheAddresses`, `TestMountBindsItsAddressesOnceTheyAreFree`.
