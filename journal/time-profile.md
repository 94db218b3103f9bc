# Where the time goes at full size

## Question

At 450,000 reports/s in three regions, up to 150 ms apart, which phase is furthest from the hardware's limit, and do its machines compute, send, write or wait?
One machine cannot answer that: the servers need about 30 cores, the clients as many, and the report log a store at a distance.
