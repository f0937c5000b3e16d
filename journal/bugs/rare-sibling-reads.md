# Rare wrong reads through sibling inodes on Linux 6.12

Two cases of `TestOpensThatPrecedeAMapping` failed in one run of `.ci/run` on 20e2c1da, in separate 6.12 guests. Both are open, and their tests are unchanged.

| Case | Symptom | Repeated alone in 6.12 guests |
| --- | --- | --- |
| `ConcurrentCallsOnThreeInodesSeeEarlierOnes` | A worker read `33 00 00` after another had changed the third byte to 1. It had just called `msync`, and that was the other's first change | 64 of 64 passed |
| `RunningExtensionShowsNoPadding` | Three successive reads at offset 13,387 each had zeros | 56 of 56 passed, and as many with ebe0d7c0 |

- **Reproduction.** Run `TestOpensThatPrecedeAMapping/(Co|Ms|Ru).*` with `-test.count 4` in 15 guests. Beside those other cases, the first failed in 5 of 60 runs,
  and in 3 of 60 with ebe0d7c0, so it is no regression. In all nine failures the reader had just returned from its first or second `msync`. The second case never failed.
- **Cause.** Unknown. Both cases passed in two earlier runs of the guests on that day.
- **Where to look.** aa7f6877 changed the drain of writebacks and the timeouts of evictions. [sibling-misses-running-writeback](sibling-misses-running-writeback.md) and
  [size-passes-unrepaired-page](size-passes-unrepaired-page.md) had the same symptoms. The second may also be three instances of
  [preempted-reader-copies-padding](preempted-reader-copies-padding.md) in a row, which the test assumes to be impossible.
