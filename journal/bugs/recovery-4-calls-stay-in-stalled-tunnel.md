# Calls stay in a tunnel whose proxy is cut off (open)

- **Found by** an independent model that tested recovery from faults.
- **Symptom:** a mount's link to a metadata node fails and heals, and within about 5 s the tunnel's proxy loses its peers. Saves then take 10.4 s, although the mount reaches every node. With a `session_timeout` of 6 s, a mount once lost its session and a lock.
- **Cause:** `restoreDirectPath` leaves pending calls in the tunnel, and the router sends no retry to an address with a pending call. `probeRoute` sees only the healthy TCP connection to the proxy, and later only the direct one.
- **State:** found just before the release. No fix was tried.
- **Test:** `TestOverdueTunnelCallAfterDirectPathIsRestored`, an expected failure. It covers the pool, with a blocked handler instead of packet loss.
