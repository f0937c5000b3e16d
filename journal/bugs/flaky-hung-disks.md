- **The opposite error.** `TestSlowNodesAreNotHedgedWithoutBudget` once made 290 attempts. An attempt's age included its handshake, so a trial
  on an established connection made a slow node look hung. The age now restarts at the connection. In 48 runs on two contended cores,
  the most attempts fell from 303 to 244.
