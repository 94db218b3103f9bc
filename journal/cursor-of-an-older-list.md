# A cursor selected an older list

**Found by** an independent, model-run test of the queries.

**Symptom.** Page 2 of a closed epoch, read from another node, had the reports of mid-epoch and `state: open`. And after a failover,
`query --cursor` omitted a value that had become the most common one, and exited with 0.

**Cause.** A cursor named its list by the sum of `clients`. That identifies the order, but repeated reports and the close leave it unchanged, so any
older list of the same order matched. The command ignored `is_reordered`.

**Fix.** The version in a cursor also has a digest of the epoch's state, the reports and the parent's counts. A node uses a cached list only if all of it matches, and
otherwise reads the shards. `is_reordered` still compares only the order. The pages that were already printed cannot be completed, so `query` fails and says why.

**Tests.** `cursor_never_selects_an_older_list_with_the_same_order` in `crates/query`, and `query_fails_if_the_list_of_its_cursor_was_reordered` in `crates/asterism`.

**Cost.** A node of release 0.3 reads a new cursor as reordered. A node caches more lists of an open epoch, within `cache_mib`.
