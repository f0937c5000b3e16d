# A paced user's calls failed instead of waiting

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** Thousands of concurrent calls with a low weight gave `ErrUnavailable` in a healthy cluster.
- **Cause:** A refusal restarted the timeout, and the wait for a retry token then used it up.
- **Fix:** The timeout restarts after that wait too.
- **Cost:** If the cluster fails during that wait, the call can take up to twice its timeout.
- **Test:** `TestWaitForARetryTokenDoesNotCountTowardsTheTimeout`.
