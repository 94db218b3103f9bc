# A sum over rows was shown as a lower bound of clients

**Found by** an independent, model-run test of the queries.

**Symptom.** 60 clients reported both `linux,1,en` and `linux,2,en`. The breakdown by locale showed "≥120" clients for `en`, and its trend an exact "+100.0%".

**Cause.** A breakdown adds up the `clients` of several rows, and one client can be in each of them. Sealed reports make that sum too low and such
clients make it too high, so it bounds nothing. The dashboard's total over the first attribute had the same mistake.

**Fix.** Shares of different tags are unlinkable, so the overlap cannot be measured. The server computes the bounds that follow from the rows: at least the
largest row, and at most the sum plus the sealed reports, or the parent's clients. They are `distinct_clients` in the API and two further columns of an
exported breakdown. `query`, `trend` and the dashboard print them as the clients, and a change is computed from them.

`clients` remains the documented sum, which orders the list and is labelled "row sum". Replacing it by the largest row would have made every old reader
correct, but ranks a value that is spread over many rows below a rare one. The rows of a `single_value` or private metric are disjoint, so nothing changes there.

**Tests.** `breakdown_bounds_the_distinct_clients_and_their_change` in `crates/query`. `every_share_interval_contains_the_plaintext_share` now also compares
the bounds on every route with the true clients of random reports. The browser tests check the dashboard and both commands.

**Cost.** The intervals are wide if a value is spread over many rows. A cached breakdown takes 8 more bytes per value.
