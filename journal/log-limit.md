# A limit on the rate of logs

A storage node with a failed disk logged 563 MB in 6 minutes, one record per failed request.

A limiter at each call site would be forgotten at the next one. One bucket for the process lets a repeated error hide the message
that explains it. A table keyed by message grows without bound, because some libraries format values into the text.

The process's handler therefore has a bucket per program counter (100 records, then 1 a second) before one for the process
(2,000, then 20 a second). At 400 bytes a record, one repeated error then writes 35 MB a day. Debug logs and request traces are
not limited, since they are useless with gaps.
