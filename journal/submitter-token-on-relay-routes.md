# The submitter token could add reports after the grace period

**Found by** an independent, model-run test of upgrades and credentials.

**Symptom.** While an epoch drained, 50 reports that got 410 on `/v1/reports` got 204 as envelopes on `/v1/envelopes` with the submitter token, and counted.

**Cause.** The route refused only anonymous senders.

**Fix.** `/v1/envelopes` and `/v1/relay-sync` share one check for the relay token. A submitter may still read `/v1/configuration`: every client gets that document, and `simulate` needs the next epoch's.

**Test.** `requests_need_a_token_and_a_valid_query` in `crates/collector/tests/collector/mixing.rs`.

**Cost.** None.
