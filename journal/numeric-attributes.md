# Numeric attributes

A tab count's p95, computed from published values, was 30 against a true 44, because the tail was sealed.
`crates/asterism/tests/cluster/numeric.rs` repeats this on a running cluster. With 49 clients in the bucket `[42,63)`, p95 is "at least 28". With
the 50th, it is 28 to 63.

| Question | Rejected | Chosen |
|---|---|---|
| How do buckets grow? | By a floating-point factor: `pow` can round differently in two languages, and split a bucket's clients over two tags | By a whole percentage, in integers |
| How is a number parsed? | Flooring the digits as text, which was built first. It refused `1e-7` and `1e+06`, which JavaScript and C++ print for ordinary numbers. | As the nearest double, with shared vectors |
| Are buckets in the digest? | No: clients with other boundaries would report under the same metric | As a suffix that other metrics lack, so their digests stay. A flag bit does the same for the stored form. |
| Where are the sealed reports? | At most 49 in each unpublished bucket. That is narrower but wrong, because the threshold limits clients, not reports. | All in the lowest, then all in the highest bucket that can hold them |
| Where does the API list the definition? | In `metrics`, which was built first: `query` of release 0.2 then failed for every metric | In `numeric_metrics` |
| How wide is a bar? | As wide as its label, which was built first: widths differed, and 390 px showed 9 of 15 buckets | Equal, with as many boundaries labelled as fit |

A recovery can restore metadata of version 2 beside a shard that has a numeric metric. That shard proves that version 3 was committed, so the recovery raises the version.
