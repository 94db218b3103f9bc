# The dashboard made false statements

**Found by** an independent, model-run test of the dashboard in Chromium.

**Symptom and cause.** The page wrote its own sentences from partial facts:

| Statement | Fact that it ignored |
|---|---|
| "No value reached 50 clients" in an empty breakdown | A common value can be spread over sealed rows |
| "Final", or the next epoch's name, above provisional counts | The header followed `/epochs`, and the table a request that had failed |
| A lost bucket is "empty or sealed"; "≥2,698" became "≥2.7K"; a private metric kept its privacy note | The epoch was incomplete |
| A private histogram's sample as plain reports | The estimate and its error |
| Holes in page 1 of a numeric table | The server pages by count, and the table sorted by bucket |
| Two different "sealed" counts | They are at different attributes |

One unreadable epoch also replaced a whole trend by an error, and a download from a paused node never ended.

**Fix.** The header, the menu and the actions describe the displayed table. The sentences depend on `is_incomplete` and on the attribute. A numeric table is one page.
A trend asks for a gap with `allow_unavailable`. A download fails after 120 s without data.

**Tests.** `crates/query/dashboard/tests/statements.test.js`, one for each case; `trend_has_a_gap_for_an_unavailable_epoch_only_on_request`.

**Cost.** A numeric table reads up to 1,000 rows per refresh.
