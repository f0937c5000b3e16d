# One thread's unlock released the range that another had just been granted

- **Found by** an independent model that checked records of clients' calls. No release before 0.5.0 had the bug.
- **Symptom:** threads incremented separate records under `F_SETLKW` on two mounts, and up to 4% of the increments were lost.
- **Cause:** an unlock of the owner's last recorded range was sent for the whole file. A waiting call records its grant only afterwards.
- **Fix:** an unlock has the range of its request.
- **Cost:** none.
- **Test:** `TestUnlockKeepsTheRangeOfAnotherThread`.
