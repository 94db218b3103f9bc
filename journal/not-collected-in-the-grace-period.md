# A metric was "not collected" while relays had its reports

**Found by** an independent, model-run test of the clients.

**Symptom.** 60 clients got receipts shortly before the rollover. Seconds after it, `query` said that the metric was not collected in that epoch.

**Cause.** Any ended epoch without an accepted report counted as not collected, although reports arrive until the close.

**Fix.** Only a closed epoch does.

**Test.** `epoch_without_reports_is_collected_until_it_closes`.

**Cost.** None.
